package hushcount.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.fixtures.LoopDisk;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskGuardTest {
    private static final int MIB = 1 << 20;

    @Test
    void aBtrfsQuotaThatIsSetLaterKeepsItsReserve(@TempDir Path work) throws IOException {
        try (LoopDisk disk = new LoopDisk(work, "btrfs")) {
            Path data = disk.root().resolve("data");
            LoopDisk.run("btrfs subvolume create \"$1\"", data);
            DiskGuard guard = DiskGuard.of(data);
            assertThat(guard.freeBytes()).isGreaterThan(500L * MIB);

            LoopDisk.run(
                    "btrfs quota enable \"$1\" && btrfs quota rescan -w \"$1\"; btrfs qgroup limit 64M \"$1\"", data);
            assertThat(guard.freeBytes()).isBetween(60L * MIB, 64L * MIB);
            assertThat(guard.hasRoom()).isTrue();

            Files.write(data.resolve("filler"), new byte[58 * MIB]);
            assertThat(guard.hasRoom()).isFalse();
            Files.write(data.resolve("release"), new byte[MIB]);
            assertThatThrownBy(() -> Files.write(data.resolve("more"), new byte[16 * MIB]))
                    .matches(failure -> DiskGuard.ranOutOfRoom((Exception) failure));

            LoopDisk.run("btrfs qgroup limit none \"$1\"", data);
            assertThat(guard.hasRoom()).isTrue();
        }
    }

    @Test
    void aUsersQuotaIsItsLowerLimitInBlocksOfAKibibyte() {
        assertThat(DiskSpace.ofOwner(MemorySegment.ofArray(new long[] {4096, 2048, MIB})))
                .isEqualTo(new DiskSpace.Allowance(2 * MIB, MIB));
        assertThat(DiskSpace.ofOwner(MemorySegment.ofArray(new long[] {0, 0, MIB})))
                .isEqualTo(DiskSpace.Allowance.UNLIMITED);
    }
}
