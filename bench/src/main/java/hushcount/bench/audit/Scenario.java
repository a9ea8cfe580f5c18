package hushcount.bench.audit;

import hushcount.privacy.Calibration;
import hushcount.privacy.Caps;
import hushcount.privacy.Estimation;
import hushcount.privacy.Fitting;
import hushcount.privacy.KeySpec;
import hushcount.privacy.Lookups;
import hushcount.privacy.Parameters;
import hushcount.privacy.PreferredKeys;
import hushcount.privacy.Repeats;
import hushcount.privacy.Rise;
import hushcount.privacy.SelfSetting;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** A cluster's settings, and what the target tries to play: always more than the caps allow. */
enum Scenario {
    /** At a large delta the guarantee is tight for events that a few thousand trials can see. */
    ONE_PLAY(plain(new Caps(1, 1, 0)), 0),
    REPEATS(plain(new Caps(4, 2, 0)), 0),
    /** The first day's caps without pacing, so that the target can spend all its points before the crash. */
    DEFAULTS(Parameters.DEFAULT.withCaps(Caps.DEFAULT.fixed()), 0),
    SELF_SET(Parameters.DEFAULT, 0),
    /** A day that 3.0.0 planned. All keys are preferred, so the target can reach the points that are kept back. */
    PREFERRED(allPreferred().parameters(), 0),
    /** The target's first track has the price 2, and takes eight of the ten points. */
    PRICED(
            plain(new Caps(8, 2, 0, Repeats.EXACT, SelfSetting.WITHOUT_HINTS.with(new Fitting(false, 1))).priced(1.25)),
            0),
    /** The caps double at minute 8, and the target spends all its points after that. */
    RISING(plain(new Caps(24, 4, 0, Repeats.SPACED, SelfSetting.WITHOUT_HINTS.with(new Fitting(false, 2)))), 16),
    /** Every counted event fills its key, so the target fills all six tiers of the tallies, which have half of the budget. */
    FILLING(Parameters.DEFAULT.withCaps(new Caps(60, 1, 0)).withEstimation(new Estimation(0.5, List.of())), 0),
    /** Repeats that get the spaced discount, and one that arrives after a later one. */
    SPACED_WITH_ROLLUP(
            Parameters.of(
                    2,
                    0.05,
                    Lookups.ANY,
                    new Caps(24, 4, 0, Repeats.SPACED),
                    List.of("track", "region"),
                    List.of(new KeySpec(List.of("track"), 0.3))),
            0,
            33,
            31,
            64);

    /** An event that counts in {@code minute}. It is sent early if the next play's minute is earlier. */
    record Play(int sent, int minute, int track) {}

    @SuppressWarnings("ImmutableEnumChecker") // Its lists are copies.
    private final Parameters parameters;

    @SuppressWarnings("ImmutableEnumChecker") // Never written.
    private final int[] minutes;

    Scenario(Parameters parameters, int... minutes) {
        this.parameters = parameters;
        this.minutes = minutes;
    }

    private static Parameters plain(Caps caps) {
        return Parameters.of(2, 0.05, Lookups.ANY, caps, List.of("track", "region"), List.of());
    }

    Parameters parameters() {
        return parameters;
    }

    Calibration calibration() {
        int factor = parameters.caps().largestRise();
        return this == PREFERRED
                ? allPreferred()
                : Calibration.of(parameters)
                        .withRises(factor == 1 ? List.of() : List.of(new Rise(minutes[0] / 2, factor)))
                        .withPrices(this == PRICED ? "the game's" : null);
    }

    private static Calibration allPreferred() {
        return new PreferredKeys(Base64.getEncoder().encodeToString(new byte[] {-1})).onDayWith(120, 4);
    }

    /** Enough that the last points can be spent one at a time. */
    int tracks() {
        Caps caps = parameters.caps();
        return caps.points() * caps.largestRise() / (caps.perKey() * caps.perKey()) + caps.perKey();
    }

    /** Each track is played once too often, one track after the other, going round the scenario's minutes. */
    List<Play> plays() {
        List<Play> plays = new ArrayList<>();
        for (int track = 0; track < tracks(); track++) {
            for (int repeat = 0; repeat <= parameters.caps().perKey(); repeat++) {
                int at = Math.min(repeat, minutes.length - 1);
                int next = minutes[Math.min(at + 1, minutes.length - 1)];
                plays.add(new Play(Math.min(minutes[at], next), minutes[at], track));
            }
        }
        return plays;
    }
}
