package hushcount.bench.ledger;

import hushcount.privacy.Calibration;
import hushcount.server.ledger.protocol.JudgedEntry;
import hushcount.server.ledger.slot.EffectLayout;
import hushcount.server.ledger.slot.Effects;
import java.util.List;
import java.util.stream.IntStream;

/** Compares a sample of listeners' counted events with those that whole keys and minutes would count. */
final class Losses {
    private final ExactLedger exact;

    private final int sample;

    // By key index.
    private final long[] wanted;
    private final long[] counted;

    /** @param sample one listener in so many is compared */
    Losses(Calibration calibration, int sample) {
        this.exact = new ExactLedger(calibration);
        EffectLayout layout = EffectLayout.of(calibration);
        this.sample = sample;
        this.wanted = new long[layout.keys()];
        this.counted = new long[layout.keys()];
    }

    void offer(long event, long id, int minute) {
        if (GeneratedDay.listener(event) % sample == 0) {
            add(exact.judge(event, id, minute), wanted);
        }
    }

    /** A generated listener's tag is its number. */
    void read(byte[] entry) {
        for (JudgedEntry.DayPart part : JudgedEntry.decode(entry).days()) {
            Effects effects = part.effects();
            for (int effect = effects.offset(); effect < effects.end(); effect = effects.next(effect)) {
                if (effects.listenerTag(effect) % sample == 0) {
                    add(effects.countedKeys(effect), counted);
                }
            }
        }
    }

    /** By key index, the share of the events that fit the caps and were refused. */
    List<Float> shares() {
        return IntStream.range(0, wanted.length)
                .mapToObj(keyIndex -> (float) (1 - (double) counted[keyIndex] / wanted[keyIndex]))
                .toList();
    }

    private static void add(int keyBits, long[] counts) {
        for (int keyIndex = 0; keyIndex < counts.length; keyIndex++) {
            counts[keyIndex] += keyBits >>> keyIndex & 1;
        }
    }
}
