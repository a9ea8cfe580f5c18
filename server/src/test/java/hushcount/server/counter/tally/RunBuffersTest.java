package hushcount.server.counter.tally;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import hushcount.server.counter.file.Listings;
import hushcount.server.counter.file.Pages;
import hushcount.server.counter.file.Section;
import hushcount.server.counter.file.Section.Kind;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunBuffersTest {
    private Pages.Lease pages;

    @BeforeEach
    void lease(@TempDir Path folder) {
        pages = new Pages(folder, 1L << 30).lease();
    }

    @Test
    void aMinutesLongKeysWaitOffTheHeapUntilTheyAreSaved() {
        List<byte[]> keys = IntStream.range(0, 1000)
                .mapToObj(key -> ("key " + key).repeat(key + 1).getBytes(UTF_8))
                .toList();
        try (RunBuffers buffers = new RunBuffers(pages::scratchFile)) {
            ListingBlocks listings = new ListingBlocks(Kind.LISTINGS, 7, buffers::spill);
            IntStream.range(0, keys.size()).forEach(key -> listings.add(key, keys.get(key)));
            List<Section> blocks = listings.finish();
            buffers.retire(6);

            List<byte[]> read = new ArrayList<>();
            blocks.forEach(block -> Listings.read(
                    block,
                    (_, _, bytes, offset, length) -> read.add(Arrays.copyOfRange(bytes, offset, offset + length))));
            assertThat(read).containsExactlyElementsOf(keys);
            assertThat(blocks.stream()
                            .map(Section::content)
                            .filter(content -> !content.isMapped())
                            .mapToLong(MemorySegment::byteSize)
                            .sum())
                    .isLessThanOrEqualTo(ListingBlocks.MOST_HEAP_BYTES);
            buffers.retire(7);
            assertThatIllegalStateException().isThrownBy(() -> bytes(blocks.getFirst()));
        }
    }

    @Test
    void aRunKeepsItsBytesWhileItIsUnsavedOrRead() {
        try (RunBuffers buffers = new RunBuffers(pages::scratchFile)) {
            Section read = buffers.hold(run(0, 1));
            Section unsaved = buffers.reading(() -> {
                for (int minute = 1; minute < 6; minute++) {
                    buffers.retire(minute - 1);
                    buffers.hold(run(minute, minute));
                }
                assertThat(bytes(read)).isEqualTo(bytes(run(0, 1)));
                return buffers.hold(run(6, 1));
            });
            buffers.retire(5);
            buffers.hold(run(7, 1));
            buffers.hold(run(8, 1));

            assertThat(bytes(unsaved)).isEqualTo(bytes(run(6, 1)));
            assertThatIllegalStateException().isThrownBy(() -> bytes(read));
        }
    }

    @Test
    void oneBufferServesAllMinutesThatFitInIt() {
        Section last;
        try (RunBuffers buffers = new RunBuffers(pages::scratchFile)) {
            long address = buffers.hold(run(0, 2)).content().address();
            buffers.retire(0);
            assertThat(buffers.hold(run(1, 1)).content().address()).isEqualTo(address);
            buffers.retire(1);
            last = buffers.hold(run(2, 9));
            assertThat(last.content().isNative()).isTrue();
            assertThat(bytes(last)).isEqualTo(bytes(run(2, 9)));
        }
        assertThatIllegalStateException().isThrownBy(() -> bytes(last));
    }

    private static Section run(int minute, int size) {
        byte[] bytes = new byte[size * RunBuffers.LEAST_BYTES];
        new Random(minute).nextBytes(bytes);
        return new Section(Kind.RUN, minute, minute, MemorySegment.ofArray(bytes), 0);
    }

    private static byte[] bytes(Section run) {
        return run.content().toArray(JAVA_BYTE);
    }
}
