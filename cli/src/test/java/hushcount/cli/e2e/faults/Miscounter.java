package hushcount.cli.e2e.faults;

import static java.lang.constant.ConstantDescs.CD_long;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.ProtectionDomain;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;

/** A Java agent that stands in for bad memory: once told to, a node's counters read every row too high, until it restarts. */
public final class Miscounter implements ClassFileTransformer {
    private static final String ROWS = "hushcount/server/shuffle/outbox/Slice";
    private static final String FOLDER = "miscounter.folder";

    /** The options that put the agent in a node. Its class is already on the nodes' class path. */
    static String[] install(Path folder) throws IOException {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().putValue("Premain-Class", Miscounter.class.getName());
        Path jar = folder.resolve("miscounter.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        return new String[] {"-javaagent:" + jar, "-D" + FOLDER + "=" + folder};
    }

    static void miscount(Path folder, long pid, int excess) throws IOException {
        Files.write(order(folder, pid), new byte[excess]);
    }

    public static void premain(String arguments, Instrumentation instrumentation) {
        instrumentation.addTransformer(new Miscounter());
    }

    public static long misread(long delta) {
        return delta
                + order(
                                Path.of(System.getProperty(FOLDER)),
                                ProcessHandle.current().pid())
                        .toFile()
                        .length();
    }

    private static Path order(Path folder, long pid) {
        return folder.resolve("miscount-" + pid);
    }

    @Override
    public byte[] transform(ClassLoader loader, String name, Class<?> old, ProtectionDomain domain, byte[] bytes) {
        if (!ROWS.equals(name)) {
            return null;
        }
        ClassTransform misreading = ClassTransform.transformingMethodBodies(
                method -> method.methodName().stringValue().startsWith("read"), (code, element) -> {
                    if (element instanceof ArrayStoreInstruction store && store.typeKind() == TypeKind.LONG) {
                        code.invokestatic(
                                ClassDesc.of(Miscounter.class.getName()),
                                "misread",
                                MethodTypeDesc.of(CD_long, CD_long));
                    }
                    code.with(element);
                });
        return ClassFile.of().transformClass(ClassFile.of().parse(bytes), misreading);
    }
}
