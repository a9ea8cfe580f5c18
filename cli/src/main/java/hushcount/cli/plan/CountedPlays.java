package hushcount.cli.plan;

import hushcount.privacy.admission.Admission;
import hushcount.privacy.admission.PlayHistory;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The minutes of a diary's counted events on each key of the main key or of one rollup, which exact charges need. */
final class CountedPlays {
    private final Diary diary;
    private final int keyIndex;
    private final IntUnaryOperator firstOnKey;
    private final PlayHistory unplayed = new PlayHistory();

    /** By a key's first event. */
    private final @Nullable PlayHistory[] histories;

    /** The key index is 0, or that of the rollup which the diary follows. */
    CountedPlays(Diary diary, int keyIndex) {
        this.diary = diary;
        this.keyIndex = keyIndex;
        firstOnKey = keyIndex == 0 ? diary::firstOnMainKey : diary::firstOnKey;
        histories = new PlayHistory[diary.size()];
    }

    void showTo(Admission admission, int event, int mainPriceStep) {
        PlayHistory history = Objects.requireNonNullElse(histories[firstOnKey.applyAsInt(event)], unplayed);
        admission.setPlays(keyIndex, history, diary.minute(event), keyIndex == 0 ? mainPriceStep : 0);
    }

    /** @param countedKeys a bit for each key index on which the event counted */
    void note(int event, int countedKeys) {
        if ((countedKeys >>> keyIndex & 1) != 0) {
            int key = firstOnKey.applyAsInt(event);
            PlayHistory history = Objects.requireNonNullElseGet(histories[key], PlayHistory::new);
            history.add(diary.minute(event));
            histories[key] = history;
        }
    }
}
