package hushcount.server.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;

import hushcount.privacy.Calibration;
import hushcount.privacy.DayPlan;
import hushcount.privacy.DaySecret;
import hushcount.privacy.Parameters;
import hushcount.server.bucket.Bucket;
import hushcount.server.view.Day;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DeletedPiecesTest {
    @Test
    void aLogWithAHoleIsNotContinued() throws IOException {
        DayPlan plan = new DayPlan(20_000, Calibration.of(Parameters.DEFAULT), DaySecret.generate(new SecureRandom()));
        StoredDay stored = new StoredDay(new MemoryBucket(), new Day(plan, Duration.ZERO, Duration.ZERO, false, null));
        StoredFile log = new StoredFile(7, "id", false, StoredFile.PIECE_BYTES + 100, "n1");
        stored.upload(log.pieces(), MemorySegment.ofArray(new byte[(int) log.bytes()]));
        assertThat(stored.stillHas(log)).isTrue();

        stored.delete(log.pieces().getFirst());

        assertThat(stored.stillHas(log)).isFalse();
    }

    private static final class MemoryBucket implements Bucket {
        private final Map<String, byte[]> objects = new HashMap<>();

        @Override
        public void put(String name, byte[] content) {
            objects.put(name, content);
        }

        @Override
        public void put(String name, Path content) throws IOException {
            put(name, Files.readAllBytes(content));
        }

        @Override
        public InputStream get(String name) throws IOException {
            byte[] content = objects.get(name);
            if (content == null) {
                throw new IOException("there is no " + name);
            }
            return new ByteArrayInputStream(content);
        }

        @Override
        public NavigableMap<String, Long> list(String prefix) {
            NavigableMap<String, Long> sizes = new TreeMap<>();
            objects.forEach((name, content) -> sizes.put(name, (long) content.length));
            sizes.keySet().removeIf(name -> !name.startsWith(prefix));
            return sizes;
        }

        @Override
        public void delete(String name) {
            objects.remove(name);
        }

        @Override
        public boolean has(String name) {
            return objects.containsKey(name);
        }
    }
}
