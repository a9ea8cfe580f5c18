package hushcount.bench.faults.machine;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import hushcount.cli.api.Failure;
import hushcount.cli.local.LocalNode;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** An ext4 file system in a file, put in the place of a folder, that can fill, hang, fail and lose power. It takes root. */
public final class Volume {
    private static final long SHUT_DOWN = 0x8004587DL;
    private static final int WITHOUT_FLUSHING = 2;

    private final Path folder;
    private final Path image;

    /** Nothing may have the folder open. Its files move to the volume, and are synced. */
    public Volume(Path folder) throws IOException {
        this.folder = folder;
        this.image = folder.resolveSibling(folder.getFileName() + ".ext4");
        Disks.run("mkfs.ext4", "-q", "-d", Files.createDirectories(folder), image, "8G");
        Disks.run("mount", "-o", "loop", image, folder);
    }

    public static boolean isAvailable() {
        return Files.isWritable(Path.of("/dev/loop-control"));
    }

    /** Drops all that was not synced, as file systems' own crash tests do. Every read and write fails until {@link #remount}. */
    @SuppressWarnings("restricted")
    public void cutPower() throws IOException {
        requireMounted();
        Linker linker = Linker.nativeLinker();
        MethodHandle open = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("open"),
                FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
                Linker.Option.firstVariadicArg(2));
        MethodHandle ioctl = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("ioctl"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS),
                Linker.Option.firstVariadicArg(2));
        MethodHandle close =
                linker.downcallHandle(linker.defaultLookup().findOrThrow("close"), FunctionDescriptor.ofVoid(JAVA_INT));
        int result;
        try (Arena arena = Arena.ofConfined()) {
            int file = (int) open.invokeExact(arena.allocateFrom(folder.toString()), 0);
            result = (int) ioctl.invokeExact(file, SHUT_DOWN, arena.allocateFrom(JAVA_INT, WITHOUT_FLUSHING));
            close.invokeExact(file);
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
        if (result != 0) {
            throw new Failure("could not shut down the file system at " + folder);
        }
    }

    /** Holds up every write while that runs. */
    public void hang(Runnable meanwhile) throws IOException {
        requireMounted();
        Disks.run("fsfreeze", "--freeze", folder);
        try {
            meanwhile.run();
        } finally {
            Disks.run("fsfreeze", "--unfreeze", folder);
        }
    }

    /** Fails every write of the node that runs on it, also to open files, while that runs. */
    public void refuseWrites(LocalNode user, Runnable meanwhile) throws IOException {
        requireMounted();
        // Or a file could come or go while they are walked.
        user.pause();
        try {
            Disks.run("chattr", "-R", "+i", folder);
            user.resume();
            meanwhile.run();
        } finally {
            user.kill();
            Disks.run("chattr", "-R", "-i", folder);
        }
    }

    /** Leaves only so much beyond a node's reserve, which is an eighth of this disk, until the result is closed. */
    public Closeable leaveRoom(long bytes) throws IOException {
        requireMounted();
        FileStore disk = Files.getFileStore(folder);
        Path filler = folder.resolve("filler");
        Disks.run("fallocate", "--length", disk.getUsableSpace() - disk.getTotalSpace() / 8 - bytes, filler);
        return () -> Files.delete(filler);
    }

    private void requireMounted() throws IOException {
        if (Files.getAttribute(folder, "unix:dev").equals(Files.getAttribute(image, "unix:dev"))) {
            throw new Failure(folder + " is not mounted, and the machine's own disk must be left alone");
        }
    }

    /** As after a reboot. */
    public void remount() throws IOException {
        Disks.run("umount", folder);
        // Any mount namespace that began meanwhile keeps the dead file system, and mount would join it for the same
        // file.
        Path copy = image.resolveSibling(image.getFileName() + ".next");
        Disks.run("cp", image, copy);
        Files.move(copy, image, StandardCopyOption.REPLACE_EXISTING);
        Disks.run("mount", "-o", "loop", image, folder);
    }

    /** Puts what is on the volume back into an ordinary folder. */
    public void remove() throws IOException {
        Path survivors = folder.resolveSibling(folder.getFileName() + ".survivors");
        Disks.run("cp", "-a", folder, survivors);
        Disks.run("umount", folder);
        Disks.run("rm", "-r", folder, image, survivors.resolve("lost+found"));
        Files.move(survivors, folder);
    }
}
