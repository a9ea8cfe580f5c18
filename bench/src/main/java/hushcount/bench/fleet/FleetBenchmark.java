package hushcount.bench.fleet;

import hushcount.privacy.Caps;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "fleet",
        description = "Load from many machines on the real clock. Give all of them the same load options.",
        subcommands = {FleetProducer.class, FleetObserver.class, FleetProbe.class, FleetReport.class})
public final class FleetBenchmark {
    @Command(name = "settings", description = "Prints the default settings, with the least caps that count all events.")
    void settings(@Mixin FleetLoad load) {
        Caps caps = load.caps();
        System.out.printf(
                "[caps]%npoints = %d%nper_key = %d%nrepeats = \"%s\"%n%n[estimate]%nshare = 0.01%n",
                caps.points(), caps.perKey(), caps.repeats().name().toLowerCase(Locale.ROOT));
    }
}
