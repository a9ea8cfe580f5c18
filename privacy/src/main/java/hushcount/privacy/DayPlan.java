package hushcount.privacy;

import hushcount.privacy.adaptive.KnownKeys;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import javax.crypto.Mac;
import org.jspecify.annotations.Nullable;

/**
 * All that decides a day's published values, given its exact counts and {@code Salts}.
 *
 * @param day since the epoch
 * @param knownKeys the hash of the file of its {@link KnownKeys}; null if it has none
 * @param salted whether salts enter its noise; stored formats 1 and 2 do not say, and have none
 * @param catalogue the hash of the catalogue's file that is frozen with the day; null if its keys need none
 * @param listingLadder by which the main key's known keys got their thresholds. It is only reported; null if it was not recorded.
 */
public record DayPlan(
        int day,
        Calibration calibration,
        DaySecret secret,
        @Nullable String knownKeys,
        @Nullable Boolean salted,
        @Nullable String catalogue,
        @Nullable ListingLadder listingLadder) {
    private static final byte FINGERPRINT_DOMAIN = 'F';

    public DayPlan(int day, Calibration calibration, DaySecret secret, @Nullable String knownKeys) {
        this(day, calibration, secret, knownKeys, true);
    }

    public DayPlan(
            int day, Calibration calibration, DaySecret secret, @Nullable String knownKeys, @Nullable Boolean salted) {
        this(day, calibration, secret, knownKeys, salted, null, null);
    }

    public DayPlan(int day, Calibration calibration, DaySecret secret) {
        this(day, calibration, secret, null);
    }

    public DayPlan withRises(List<Rise> rises) {
        return new DayPlan(day, calibration.withRises(rises), secret, knownKeys, salted, catalogue, listingLadder);
    }

    /** As it was before the day began. */
    public DayPlan asFrozen() {
        return withRises(List.of());
    }

    public DayPlan withCatalogue(@Nullable String file) {
        return new DayPlan(day, calibration, secret, knownKeys, salted, file, listingLadder);
    }

    public DayPlan withListingLadder(@Nullable ListingLadder ladder) {
        return new DayPlan(day, calibration, secret, knownKeys, salted, catalogue, ladder);
    }

    public boolean hasSalts() {
        return Boolean.TRUE.equals(salted);
    }

    /** Differs between plans that would publish differently, and says nothing about the secret. Rises are left to the counters' digests. */
    public long fingerprint() {
        ByteBuffer numbers = ByteBuffer.allocate(2048).put(FINGERPRINT_DOMAIN).putInt(day);
        Parameters parameters = calibration.parameters();
        Caps caps = parameters.caps();
        numbers.putDouble(parameters.epsilon())
                .putDouble(parameters.delta())
                .putDouble(calibration.z())
                .putDouble(calibration.anchorZ());
        numbers.putInt(caps.points()).putInt(caps.perKey()).putInt(caps.perHour());
        calibration.levelShares().forEach(numbers::putDouble);
        calibration.scales().forEach(numbers::putDouble);
        calibration.floors().forEach(numbers::putLong);
        StringBuilder names = new StringBuilder(parameters.lookups() + " " + caps.repeats());
        for (KeySpec key : parameters.keys()) {
            names.append(';').append(key.shareUnits());
            key.fields()
                    .forEach(field ->
                            names.append(',').append(field.length()).append(':').append(field));
        }
        parameters
                .estimation()
                .by()
                .forEach(field -> names.append('/').append(parameters.fields().indexOf(field)));
        // Stored digests of format 1 cover fingerprints without versions.
        if (!calibration.versions().equals(RuleVersions.FIRST)) {
            numbers.putInt(calibration.versions().capRule())
                    .putInt(calibration.versions().estimator());
            names.append(caps.selfSet() ? " paced" : "");
            for (int rollup = 1; rollup < parameters.keys().size(); rollup++) {
                Caps own = parameters.capsOf(rollup);
                numbers.putInt(own.points()).putInt(own.perKey());
                names.append(' ').append(own.repeats()).append(own.selfSet() ? " paced" : "");
            }
        }
        if (caps.selfSet() && (!caps.paced() || caps.largestRise() > 1)) {
            names.append(" fitting ").append(caps.paced()).append(caps.largestRise());
        }
        for (KeySpec rollup : parameters.rollups()) {
            RollupRule rule = rollup.rule();
            if (!rule.equals(RollupRule.PLAIN)) {
                names.append(" %s %s %s %s"
                        .formatted(rollup.fields(), rule.publishing(), rule.fromCatalogue(), rule.where()));
            }
        }
        if (catalogue != null) {
            names.append(" catalogue ").append(catalogue);
        }
        if (knownKeys != null) {
            names.append(" known ").append(knownKeys);
        }
        PreferredKeys preferred = calibration.preferredKeys();
        if (preferred != null) {
            names.append(" preferred ").append(preferred.bits());
        }
        if (calibration.prices() != null) {
            names.append(" prices ").append(calibration.prices());
        }
        names.append(hasSalts() ? " salted" : "");
        Mac mac = secret.mac();
        mac.update(numbers.flip());
        return ByteBuffer.wrap(mac.doFinal(names.toString().getBytes(StandardCharsets.UTF_8)))
                .getLong();
    }
}
