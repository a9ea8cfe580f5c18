package hushcount.server.counter.copy;

import hushcount.formats.Minutes;
import hushcount.server.counter.file.DayContents;
import hushcount.server.counter.file.Section;
import java.io.IOException;
import java.util.List;

/**
 * A checked file of a counter shard that holds a release, mapped for copying elsewhere. Reading it throws {@link
 * IllegalStateException} once the node has closed the file.
 *
 * @param lineage equal for two files only if the shorter is the start of the longer
 */
public record SavedShard(Object lineage, boolean isArchive, DayContents contents) {
    /** Takes the open day's log only if {@code orLog}. */
    public static SavedShard of(ShardStore store, int minute, long digest, boolean orLog) throws IOException {
        int day = Minutes.day(minute);
        LiveDay live = store.live(day);
        DayContents log = live == null || !orLog ? null : live.saved();
        SavedShard saved = store.archivedDays().contains(day)
                ? ofArchive(store.archive(day))
                : live == null || log == null ? null : new SavedShard(live, false, log);
        if (saved == null || store.isDamaged(day) || Match.of(saved.contents.commit(), minute, digest) != Match.SAME) {
            throw new IOException("its copy is not ready");
        }
        return saved;
    }

    private static SavedShard ofArchive(DayContents archive) {
        List<Integer> checksums =
                archive.sections().stream().map(Section::checksum).toList();
        return new SavedShard(
                List.of(archive.file().byteSize(), archive.commit().stamps().getLast(), checksums), true, archive);
    }

    /** Throws {@link DamageException} if a section that ends after that offset is damaged. */
    public void verifyFrom(long offset) {
        long from = contents.file().address() + offset;
        contents.sections().stream()
                .filter(section ->
                        section.content().address() + section.content().byteSize() > from)
                .forEach(Section::verify);
    }
}
