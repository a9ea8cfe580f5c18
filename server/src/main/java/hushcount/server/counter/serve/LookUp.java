package hushcount.server.counter.serve;

import hushcount.formats.Minutes;
import hushcount.privacy.KeyCodec;
import hushcount.privacy.Lookups;
import hushcount.privacy.Tallies;
import hushcount.privacy.noise.ExactCounts;
import hushcount.privacy.noise.Publisher;
import hushcount.server.counter.file.KeyHasher;
import hushcount.server.counter.query.KeyCounts;
import hushcount.server.counter.tally.History;
import hushcount.server.counter.tally.Plan;
import hushcount.server.counter.tally.SoughtKeys;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The published counts of some of one shard's keys at some minutes: the question, and the answer. */
public final class LookUp {
    private LookUp() {}

    /** {@code minutes} count from the epoch. */
    public static byte[] question(int[] minutes, List<byte[]> keys) {
        ByteWriter out = new ByteWriter().writeVarint(minutes.length);
        Arrays.stream(minutes).forEach(minute -> out.writeVarint(Minutes.ofDay(minute)));
        keys.forEach(out::writeBytes);
        return out.toByteArray();
    }

    public static byte[] answer(History history, int lastPublished, KeyHasher hasher, ByteReader question) {
        int[] minutes = new int[question.readCount()];
        for (int i = 0; i < minutes.length; i++) {
            minutes[i] = question.readVarint();
            if (minutes[i] > lastPublished || (i > 0 && minutes[i] <= minutes[i - 1])) {
                throw new IllegalArgumentException("a look-up's minutes must rise, and be published");
            }
        }
        List<byte[]> keys = new ArrayList<>();
        while (question.hasRemaining()) {
            keys.add(question.readBytes());
        }
        return publish(history, keys, minutes, new SoughtKeys(history, hasher, keys, minutes));
    }

    public static KeyCounts readNext(ByteReader answer, int minuteCount) {
        int firstListed = answer.readVarint();
        int firstValue = answer.readVarint();
        long[] values = new long[minuteCount - firstValue];
        Arrays.setAll(values, _ -> answer.readSignedVarint());
        return new KeyCounts(firstListed, firstValue, values);
    }

    private static byte[] publish(History history, List<byte[]> keys, int[] minutes, SoughtKeys found) {
        Plan plan = history.plan();
        boolean anyKey = plan.calibration().parameters().lookups() == Lookups.ANY;
        Publisher publisher = plan.publisher(history.salts());
        ExactCounts exact = found.counts();
        ByteWriter out = new ByteWriter();
        for (int i = 0; i < keys.size(); i++) {
            byte[] key = keys.get(i);
            long[] published = exact.publish(i * minutes.length, publisher, key, minutes);
            int firstValue = anyKey || Tallies.isTally(KeyCodec.keyIndex(key, 0)) ? 0 : found.firstListed(i);
            out.writeVarint(found.firstListed(i)).writeVarint(firstValue);
            for (int position = firstValue; position < minutes.length; position++) {
                out.writeSignedVarint(published[position]);
            }
        }
        return out.toByteArray();
    }
}
