package hushcount.cli.plan;

import hushcount.privacy.Admission;
import hushcount.privacy.PlayHistory;
import java.util.function.IntUnaryOperator;

/** The minutes of a diary's counted events on each key of the main key or of one rollup, which exact charges need. */
final class CountedPlays {
    private final Diary diary;
    private final int keyIndex;
    private final IntUnaryOperator firstOnKey;
    private final PlayHistory history = new PlayHistory();

    // Lists of events, each as its number plus one: the latest of a key, by the key's first event, and the one before,
    // by event.
    private final int[] latest;
    private final int[] before;

    /** The key index is 0, or that of the rollup which the diary follows. */
    CountedPlays(Diary diary, int keyIndex) {
        this.diary = diary;
        this.keyIndex = keyIndex;
        firstOnKey = keyIndex == 0 ? diary::firstOnMainKey : diary::firstOnKey;
        latest = new int[diary.size()];
        before = new int[diary.size()];
    }

    void showTo(Admission admission, int event, int mainPriceStep) {
        history.clear();
        for (int play = latest[firstOnKey.applyAsInt(event)]; play > 0; play = before[play - 1]) {
            history.add(diary.minute(play - 1));
        }
        admission.setPlays(keyIndex, history, diary.minute(event), keyIndex == 0 ? mainPriceStep : 0);
    }

    /** @param countedKeys a bit for each key index on which the event counted */
    void note(int event, int countedKeys) {
        if ((countedKeys >>> keyIndex & 1) != 0) {
            before[event] = latest[firstOnKey.applyAsInt(event)];
            latest[firstOnKey.applyAsInt(event)] = event + 1;
        }
    }
}
