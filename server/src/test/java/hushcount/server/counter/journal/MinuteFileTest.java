package hushcount.server.counter.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import hushcount.server.store.DiskGuard;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MinuteFileTest {
    @Test
    void aMinuteIsGivenUpRatherThanTakeTheRoomThatIsKeptForTheLogs(@TempDir Path folder) throws IOException {
        long floor = 1 << 20;
        var file = new MinuteFile(folder.resolve("1"), new DiskGuard(() -> floor + 1000, 32 * floor), 1 << 20);
        file.add(new ByteWriter().writeRaw(new byte[500]));
        file.writeWaiting();
        file.add(new ByteWriter().writeRaw(new byte[2000]));

        assertThatIOException().isThrownBy(file::writeWaiting).matches(DiskGuard::ranOutOfRoom);

        assertThat(file.isOpen()).isFalse();
        file.close();
        assertThat(folder).isEmptyDirectory();
    }
}
