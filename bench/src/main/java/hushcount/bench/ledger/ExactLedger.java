package hushcount.bench.ledger;

import hushcount.privacy.Calibration;
import hushcount.privacy.KeySpec;
import hushcount.privacy.admission.Admission;
import hushcount.privacy.admission.CapRule;
import hushcount.privacy.admission.PlayHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Judges by whole keys and minutes, to show what short fingerprints refuse. */
final class ExactLedger {
    private final Admission admission;
    private final Admission.Sink sink = new NoRows();
    private final List<KeySpec> keys;
    private final Map<Integer, long[]> capStates = new HashMap<>();
    private final List<Map<Long, PlayHistory>> histories;

    ExactLedger(Calibration calibration) {
        admission = new Admission(calibration);
        keys = calibration.parameters().keys();
        histories = Stream.<Map<Long, PlayHistory>>generate(HashMap::new)
                .limit(keys.size())
                .toList();
    }

    /** Returns a bit for each key index on which the event counts. */
    int judge(long event, long id, int minute) {
        long[] states = capStates.computeIfAbsent(GeneratedDay.listener(event), _ -> new long[keys.size()]);
        for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
            admission.capStates[keyIndex] = states[keyIndex];
            admission.setPlays(keyIndex, history(event, keyIndex), minute, 0);
        }
        int countedKeys = 0;
        if (admission.fit(minute, minute, id) == CapRule.Fit.FITS) {
            countedKeys = admission.count(minute, id, GeneratedDay.listenerHash(event), sink);
        } else if (admission.samplesRefusal(minute, id)) {
            admission.sampleRefusal(minute, id, sink);
        }
        for (int keyIndex = 0; keyIndex < keys.size(); keyIndex++) {
            states[keyIndex] = admission.capStates[keyIndex];
            if ((countedKeys >>> keyIndex & 1) != 0) {
                history(event, keyIndex).add(minute);
            }
        }
        return countedKeys;
    }

    private PlayHistory history(long event, int keyIndex) {
        return histories
                .get(keyIndex)
                .computeIfAbsent(GeneratedDay.key(event, keys.get(keyIndex).fields()), _ -> new PlayHistory());
    }
}
