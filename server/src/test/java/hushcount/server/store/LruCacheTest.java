package hushcount.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LruCacheTest {
    private static final int MIB = 1 << 20;

    /** In a heap of 64 MiB, fills a cache with 40 and then needs 40 for other things. */
    static final class Crowding {
        static void main() {
            var cache = new LruCache<Integer, byte[]>(40 * MIB);
            for (int key = 0; key < 40; key++) {
                cache.put(key, new byte[MIB], MIB);
            }
            List<byte[]> others = Stream.generate(() -> new byte[MIB]).limit(40).toList();
            System.out.print(others.size() + " " + cache.get(39).isPresent());
        }
    }

    @Test
    void theLeastRecentlyUsedValuesGoFirst() {
        var cache = new LruCache<String, Integer>(10);
        cache.put("a", 1, 4);
        cache.put("b", 2, 4);
        cache.put("a", 3, 5);
        cache.put("c", 4, 5);

        assertThat(Stream.of("a", "b", "c").flatMap(key -> cache.get(key).stream()))
                .containsExactly(3, 4);
    }

    @Test
    void aCacheGivesWayBeforeTheHeapRunsOut() throws IOException, InterruptedException {
        Process java = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx64m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        Crowding.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(new String(java.getInputStream().readAllBytes(), UTF_8)).endsWith("40 false");
        assertThat(java.waitFor()).isZero();
    }
}
