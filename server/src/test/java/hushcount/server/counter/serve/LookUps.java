package hushcount.server.counter.serve;

import hushcount.formats.Minutes;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.tally.History;
import hushcount.wire.ByteReader;
import java.util.List;

/** A copy's own look-up, without the network around it. */
public final class LookUps {
    private LookUps() {}

    public static long one(History history, KeyHasher hasher, byte[] key, int minute) {
        ByteReader question = new ByteReader(LookUp.question(new int[] {minute}, List.of(key)));
        byte[] answer = LookUp.answer(history, Minutes.ofDay(minute), hasher, question);
        return LookUp.readNext(new ByteReader(answer), 1).count(0);
    }
}
