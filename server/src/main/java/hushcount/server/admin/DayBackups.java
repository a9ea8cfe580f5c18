package hushcount.server.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hushcount.server.bucket.Bucket;
import hushcount.server.identity.NodeAddress;
import hushcount.server.identity.Token;
import hushcount.server.settings.StoreAddress;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/**
 * Takes backups out of the cluster and puts them back. A closed day is one file {@code DAY.plan} and one file {@code
 * DAY.SHARD} for each counter shard. Settings, tokens, the audit log and the spent budget are the file {@code
 * TIME.controller}, and the catalogue is {@code TIME.catalogue}, with an {@link EditionNote}. The methods block, and throw {@link Refusal}.
 */
public interface DayBackups {
    /** The file that names the cluster of a folder of backups. */
    String LABEL = "cluster";

    String CONTROLLER_SUFFIX = ".controller";
    String CATALOGUE_SUFFIX = ".catalogue";
    /** Carries {@link Upload#fileKey}. */
    String KEY_HEADER = "Hushcount-File-Key";
    /** With the value {@code true}, asks for {@link Upload#keepOwnToken}. */
    String KEEP_TOKEN_HEADER = "Hushcount-Keep-Own-Token";
    /** With the value {@code true}, asks for {@link Upload#shardsInStore}. */
    String IN_STORE_HEADER = "Hushcount-Shards-In-Store";
    /** With the value {@code true}, asks for {@link Upload#dayNamed}. */
    String DAY_NAMED_HEADER = "Hushcount-Day-Named";

    /** Carries {@link Upload#importedInput}. */
    String IMPORT_HEADER = "Hushcount-Imported-Input";

    /** The member of a plan's answer that says why the cluster has no use for it. */
    String LEFT_OUT = "left_out";

    /** The HTTP status that refuses a damaged file, or a plan whose shards are damaged or missing in the store. */
    int DAMAGED = 400;

    /** The HTTP status that refuses a plan until its day's shards are in. */
    int SHARDS_FIRST = 424;

    /**
     * What there is to back up.
     *
     * @param counterShards of the first day; no day has fewer
     * @param days the closed ones that have a release, oldest first
     * @param releasesByDay a fingerprint that differs if another history published the day, or it ended at another minute
     * @param wholeReleasesByDay for a day that was cut back, the fingerprint that it will have if its end returns; none below level 6
     * @param givenUpShardsByDay those that cannot be backed up, since the operator has accepted their loss
     * @param controller the name of the controller's file; null while the cluster is halted. A cluster that is created
     *     again or abandons a day takes a new name, so a backup of it replaces no record of what it has lost.
     * @param catalogue the name of the catalogue's file; null if none was ever stored
     * @param store the settings' object store, if they have one
     */
    @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
    record Contents(
            String cluster,
            int counterShards,
            List<LocalDate> days,
            Map<LocalDate, Integer> counterShardsByDay,
            Map<LocalDate, String> releasesByDay,

            @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
            Map<LocalDate, String> wholeReleasesByDay,

            Map<LocalDate, List<Integer>> givenUpShardsByDay,
            @Nullable String controller,
            @Nullable String catalogue,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            StoreAddress store) {
        /** For a day that is not listed, the fewest that it can have. */
        public int counterShardsOf(LocalDate day) {
            return counterShardsByDay.getOrDefault(day, counterShards);
        }

        public List<Integer> givenUpShardsOf(LocalDate day) {
            return givenUpShardsByDay.getOrDefault(day, List.of());
        }
    }

    /**
     * A file on its way back.
     *
     * @param fileKey in hex; null for a file of stored format 1
     * @param keepOwnToken the caller has more files to send, so its token stays even if the backup has it revoked
     * @param shardsInStore for a plan from the cluster's object store, from which the nodes take the shards themselves. It is answered
     *     with {@link #SHARDS_FIRST} until they have.
     * @param dayNamed the operator has asked for this very day, so it may end hours earlier if that brings lost shards back
     * @param importedInput for the plan of a day that is to be imported, the digest of its events. It is answered with {@link
     *     #SHARDS_FIRST} until its shards are in.
     */
    record Upload(
            String file,
            @Nullable String fileKey,
            Token caller,
            boolean keepOwnToken,
            boolean shardsInStore,
            boolean dayNamed,
            @Nullable String importedInput) {}

    /**
     * What restoring the controller's file came to.
     *
     * @param renamedTokens the new names of the backup's tokens whose own were taken
     * @param returnedNodes the members that the backup has as removed
     * @param revokedCertificates those of them that need a new certificate, after which the old ones must be retired
     */
    @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
    record RestoredController(
            Instant taken,
            boolean ownTokenRevoked,
            boolean halted,
            Map<String, String> renamedTokens,
            List<String> returnedNodes,
            List<NodeAddress> revokedCertificates) {}

    /** The sizes of a backup's files in an object store. All start with a year, which spares listing the many objects beside them. */
    static NavigableMap<String, Long> namesIn(Bucket bucket) throws IOException {
        NavigableMap<String, Long> sizes = bucket.list("1");
        sizes.putAll(bucket.list("2"));
        sizes.keySet().removeIf(name -> !name.matches("\\d{4}-\\d\\d-\\d\\d(T|(/checked)?/)\\w[\\w.-]*"));
        return sizes;
    }

    /** The days that have a folder among those names. */
    static List<LocalDate> daysAmong(Collection<String> names) {
        return names.stream()
                .filter(name -> name.contains("/"))
                .map(name -> LocalDate.parse(name.substring(0, name.indexOf('/'))))
                .distinct()
                .toList();
    }

    /** Claims heap for the rest of a request, or refuses it. */
    interface Heap {
        void reserve(long bytes) throws InterruptedException;
    }

    Contents contents();

    void export(String file, OutputStream out) throws IOException;

    /**
     * Gives the answer's body. A day's plan must come before its shards, unless the cluster has the day with an earlier end; see
     * {@link #SHARDS_FIRST}.
     */
    Object restore(Upload upload, InputStream in, Heap heap) throws IOException, InterruptedException;
}
