package hushcount.server.ledger.slot;

import hushcount.privacy.Calibration;
import hushcount.privacy.admission.Admission;
import hushcount.privacy.admission.CapRule;
import hushcount.privacy.admission.PlayHistory;
import hushcount.wire.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a slot must decide, in maps that keep every play in full. */
final class ModelLedger {
    private record Listener(long hash, int tag) {}

    private record Counted(long fingerprint, int minute) {}

    private static final class Account {
        long capState;
        int latestMinute;
        int counted;
        long firstKeyHash;
        /** By the part of the fingerprint that a heavy listener is judged by. */
        final Map<Long, List<Counted>> plays = new HashMap<>();
    }

    private final Admission admission;
    private final Precision[] precisions;
    private final Map<Listener, Map<Integer, Account>> accounts = new HashMap<>();

    ModelLedger(Calibration calibration) {
        admission = new Admission(calibration);
        precisions = Precision.of(calibration.parameters());
    }

    Outcome judge(TestEvent event, boolean wasTallied) {
        admission.preferred = event.preferred();
        for (int keyIndex = 0; keyIndex < precisions.length; keyIndex++) {
            admission.capStates[keyIndex] = account(event, keyIndex).capState;
            admission.setPlays(keyIndex, history(event, keyIndex), event.minute(), event.priceStep(keyIndex));
        }
        List<String> reserved = new ArrayList<>();
        CapRule.Fit fit = admission.fit(event.minute(), event.ownMinute(), event.id());
        boolean fits = fit == CapRule.Fit.FITS;
        boolean sampled = !fits && !wasTallied && admission.samplesRefusal(event.minute(), event.id());
        int countedKeys =
                fits ? admission.count(event.minute(), event.id(), event.listenerHash(), Outcome.noting(reserved)) : 0;
        if (sampled) {
            admission.sampleRefusal(event.minute(), event.id(), Outcome.noting(reserved));
        }
        boolean hasEffect =
                fits || sampled || admission.fitting(admission.standingAlone, event.minute(), event.id()) != 0;
        if (hasEffect) {
            countedKeys |= admission.countOn(admission.standingAlone, event.minute(), event.id());
        }
        for (int keyIndex = 0; keyIndex < precisions.length; keyIndex++) {
            Account account = account(event, keyIndex);
            account.capState = admission.capStates[keyIndex];
            if ((countedKeys >>> keyIndex & 1) != 0) {
                account.firstKeyHash = originOf(event, keyIndex);
                namesakes(event, keyIndex).add(new Counted(fingerprint(event, keyIndex), event.minute()));
                account.counted++;
                account.latestMinute = Math.max(account.latestMinute, event.minute());
            }
        }

        Verdict verdict = fits ? Verdict.COUNTED : Verdict.valueOf("CAPPED_" + fit.name());
        return new Outcome(verdict, countedKeys, reserved, hasEffect);
    }

    private PlayHistory history(TestEvent event, int keyIndex) {
        Account account = account(event, keyIndex);
        boolean heavy = account.counted > precisions[keyIndex].lightPlays();
        PlayHistory history = new PlayHistory();
        for (Counted play : namesakes(event, keyIndex)) {
            if (heavy) {
                history.add(endOfLargestNode(play.minute(), account.latestMinute));
            } else if (play.fingerprint() == fingerprint(event, keyIndex)) {
                history.add(play.minute());
            }
        }
        return history;
    }

    private static int endOfLargestNode(int minute, int without) {
        for (int width = 2048; width > 1; width /= 2) {
            if (minute / width != without / width) {
                return minute / width * width + width - 1;
            }
        }
        return minute;
    }

    private List<Counted> namesakes(TestEvent event, int keyIndex) {
        long prefix = fingerprint(event, keyIndex) >>> (Play.FINGERPRINT_BITS - precisions[keyIndex].heavyBits());
        return account(event, keyIndex).plays.computeIfAbsent(prefix, _ -> new ArrayList<>());
    }

    private long fingerprint(TestEvent event, int keyIndex) {
        long origin = precisions.length == 1 ? 0 : originOf(event, keyIndex);
        return Streams.fingerprint(
                event.listenerHash(), event.keyHashes().get(keyIndex), origin, Play.FINGERPRINT_BITS);
    }

    private long originOf(TestEvent event, int keyIndex) {
        Account account = account(event, keyIndex);
        return account.counted == 0 ? event.keyHashes().get(keyIndex) : account.firstKeyHash;
    }

    private static Listener listenerOf(TestEvent event) {
        return new Listener(event.listenerHash(), event.listenerTag());
    }

    private Account account(TestEvent event, int keyIndex) {
        return accounts.computeIfAbsent(listenerOf(event), _ -> new HashMap<>())
                .computeIfAbsent(keyIndex, _ -> new Account());
    }
}
