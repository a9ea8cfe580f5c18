package hushcount.bench.faults;

import hushcount.cli.generate.Amounts;
import hushcount.generator.Pace;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench/run faults}. */
final class FaultOptions {
    static final String UNTIMED =
            "Print the waits that were too long, but do not fail for them, as on a shared machine.";

    enum Mode {
        /** A test clock and no noise. */
        EXACT,
        /** A test clock and real noise. */
        NOISY,
        /** The real clock and real noise. */
        REAL
    }

    @Option(
            names = "--dir",
            description = "The folder that 'init' or 'up' wrote. The checker then causes no faults: it loads, records"
                    + " and judges that cluster, and moves its clock if it is a test cluster.")
    @Nullable
    Path dir;

    @Option(names = "--duration", converter = Amounts.Length.class, description = "How long the load lasts.")
    Duration duration = Duration.ofMinutes(5);

    @Option(names = "--rate", description = "New events a second. All stay on the heap until the end.")
    int rate = 1000;

    @Option(
            names = "--bulk",
            split = ",",
            paramLabel = "RATE:TIME",
            converter = Amounts.Stage.class,
            description =
                    "With --dir: a heavy load besides, such as 500k:20m,1.5M:2m, in place of --duration. Its counts"
                            + " are checked on a sample of keys. A test clock then keeps step with the real one.")
    List<Pace.Stage> bulk = List.of();

    @Option(names = "--bulk-scale", description = "Its share of the listeners and tracks of the shape 'tidewell'.")
    double bulkScale = 0.025;

    @Option(
            names = "--fault-log",
            description =
                    "With --dir: a file with a time and a name for each fault, such as '2026-03-05T14:00:58Z kill',"
                            + " which is read at the end to say what each kind cost.")
    @Nullable
    Path faultLog;

    @Option(names = "--seed", description = "Chooses the events and the faults.")
    long seed = 1;

    @Option(
            names = "--test-minute",
            converter = Amounts.Length.class,
            description = "How long a test clock's minute takes.")
    Duration testMinute = Duration.ofSeconds(3);

    @Option(names = "--patience", converter = Amounts.Length.class, description = "How long a recovery may take.")
    Duration patience = Duration.ofMinutes(5);

    @Option(names = "--untimed", description = UNTIMED)
    boolean untimed;

    @Option(
            names = "--kafka",
            description = "A broker without a login. Some events then go through 'send --kafka', and releases come back"
                    + " through 'export --kafka'. The checker runs both, and kills them now and then.")
    @Nullable
    String kafka;

    @Option(names = "--config", description = "Without --dir: the cluster's settings.")
    Path config = Path.of(System.getProperty("hushcount.root", ""), "bench/faults/spaced.toml");

    @Option(names = "--mode", description = "Without --dir: exact or noisy, on a test clock, or real.")
    Mode mode = Mode.EXACT;

    @Option(
            names = "--test-clock",
            description = "Without --dir: when it starts, instead of some minutes before a midnight.")
    @Nullable
    Instant testClock;

    @Option(names = "--nodes", description = "Without --dir: the nodes to start with.")
    int nodes = 3;

    @Option(names = "--port", description = "Without --dir: the first port, instead of free ones.")
    @Nullable
    Integer port;

    @Option(
            names = "--faults",
            split = ",",
            description = "Without --dir: exactly these faults, in order, instead of random ones for --duration."
                    + " They are ${COMPLETION-CANDIDATES}.")
    List<Fault> faults = List.of();

    @Option(
            names = "--ordeals",
            split = ",",
            paramLabel = "DEFECT[+BESIDE]",
            converter = Ordeal.Name.class,
            description = "Without --dir: these lasting faults, in order, after any --faults. A defect is HUNG_DISK,"
                    + " FAILING_WRITES, FAILING_READS, CUT_LINK, DROPPED_DIALS or STUCK_NEWCOMER. It may come beside"
                    + " MIDNIGHT, a MOVE, a RESTART or a RESTART_UNDER_WAY.")
    List<Ordeal> ordeals = List.of();

    @Option(
            names = "--ordeal-length",
            converter = Amounts.Length.class,
            description =
                    "How long a defect lasts at least. The default outlasts the minute after which a node is given up.")
    Duration ordealLength = Duration.ofSeconds(80);
}
