package hushcount.server.control.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.server.control.witness.Generations;
import hushcount.server.control.witness.Witness;
import hushcount.server.control.witness.Witness.Adopt;
import hushcount.server.control.witness.Witness.Answer;
import hushcount.server.control.witness.Witness.Request;
import hushcount.server.identity.NodeDirectory;
import hushcount.simulation.disk.Disk;
import hushcount.simulation.disk.Disk.Condition;
import hushcount.simulation.disk.OnDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A witness has recorded minute 5, and its node starts again while reads fail. */
class UnreadableWitnessTest {
    private long nanos;

    @Test
    void itVouchesOnceReadsWork() {
        Answer answer = OnDisk.run(0, disk -> {
            Witness witness = startWhileReadsFail(disk);
            disk.condition = Condition.SOUND;
            return witness.record(request(0, Adopt.NONE));
        });
        assertThat(answer).isEqualTo(new Answer(5, true, answer.generations()));
    }

    @Test
    void itGivesNoAnswerForSomeMinutesAndIsThenWrittenAnew() {
        Answer answer = OnDisk.run(0, disk -> {
            Witness witness = startWhileReadsFail(disk);
            nanos += Duration.ofMinutes(4).toNanos();
            assertThatThrownBy(() -> witness.record(request(6, Adopt.NONE))).isInstanceOf(UncheckedIOException.class);
            nanos += Duration.ofMinutes(2).toNanos();
            return witness.record(request(3, Adopt.UNUSED));
        });
        assertThat(answer).isEqualTo(new Answer(3, false, Generations.NONE));
    }

    @Test
    void theOthersCanAdoptItMeanwhile() {
        Answer answer = OnDisk.run(0, disk -> {
            Witness witness = startWhileReadsFail(disk);
            witness.adopt(7, Generations.NONE.next("n1").next("n1"));
            return witness.record(request(0, Adopt.NONE));
        });
        assertThat(answer).isEqualTo(new Answer(7, true, answer.generations()));
    }

    private Witness startWhileReadsFail(Disk disk) throws IOException {
        start(disk).record(request(5, Adopt.UNUSED));
        disk.condition = Condition.FAILS_READS;
        return start(disk);
    }

    private Witness start(Disk disk) throws IOException {
        return new Witness("n1", new NodeDirectory(disk.mount()), () -> nanos);
    }

    private static Request request(int minute, Adopt adopt) {
        return new Request(minute, adopt, Generations.NONE);
    }
}
