package hushcount.server.counter.tally;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import hushcount.server.counter.file.Section;
import hushcount.server.counter.file.Section.Kind;
import java.lang.foreign.MemorySegment;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RunBuffersTest {
    @Test
    void aRunKeepsItsBytesWhileItIsUnsavedOrRead() {
        try (RunBuffers buffers = new RunBuffers()) {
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
        try (RunBuffers buffers = new RunBuffers()) {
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
