package hushcount.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hushcount.env.Environment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class HeapShrinkingIT {
    private static final int LIVE_MEBIBYTES = 200;
    private static final int YOUNG_MEBIBYTES = 384;

    @Test
    void aNodeThatIsShortOfMemoryKeepsLittleMoreHeapThanItUses() throws IOException, InterruptedException {
        Process node = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@" + Path.of(System.getProperty("hushcount.root"), "bin", "node.options"),
                        "-Xmx1g",
                        "-cp",
                        System.getProperty("java.class.path"),
                        CrowdedHeap.class.getName())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        String output = new String(node.getInputStream().readAllBytes(), UTF_8).strip();

        assertThat(node.waitFor()).isZero();
        assertThat(Long.parseLong(output)).isLessThan(YOUNG_MEBIBYTES + LIVE_MEBIBYTES * 5 / 4);
    }

    /** Prints the heap's mebibytes after a collection. */
    static final class CrowdedHeap {
        private static final byte[][] BLOCKS = new byte[700][1 << 20];

        private CrowdedHeap() {}

        static void main() {
            Arrays.fill(BLOCKS, LIVE_MEBIBYTES, BLOCKS.length, new byte[0]);
            Environment.SYSTEM.collectGarbage();
            System.out.println(Runtime.getRuntime().totalMemory() >> 20);
        }
    }
}
