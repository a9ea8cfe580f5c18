package hushcount.server.ledger.files;

import hushcount.wire.HashRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The files of one slot.
 *
 * @param image null until its first checkpoint
 * @param idFiles the ids of all effects that the image reflects, the oldest and largest first
 * @param firstRun the number of the first run that the image lacks
 * @param tailBytes about how much the runs from there on hold of this slot; zero only if they hold nothing
 */
record SlotFiles(
        HashRange range, @Nullable Image image, List<IdFile> idFiles, long firstRun, long tailBytes, long generation) {
    /** @param range wider than the slot's after a shard's split, until the next checkpoint */
    record Image(StoredFile file, HashRange range, Pace pace) {}

    Pace pace() {
        return image == null ? Pace.FIRST : image.pace();
    }

    long imageBytes() {
        return image == null ? 0 : Ranges.share(image.file().bodyBytes(), range, image.range());
    }

    /** The image's bytes for each effect that it reflects. */
    long imageBytesOfId() {
        return imageBytes()
                / (idFiles.stream().mapToLong(file -> file.idsOf(range)).sum() + 1);
    }

    /** A slot that has no tail lacks none of the runs, and so keeps none of them from being deleted. */
    SlotFiles withRun(Run run, long number) {
        long tail = tailBytes + run.bytesOf(range);
        return new SlotFiles(range, image, idFiles, tail == 0 ? number + 1 : firstRun, tail, generation);
    }

    /** The part must overlap the slot. */
    SlotFiles narrowedTo(HashRange part) {
        HashRange common = Ranges.common(range, part);
        return new SlotFiles(common, image, idFiles, firstRun, Ranges.share(tailBytes, common, range), generation);
    }
}
