package hushcount.cli.plan;

import hushcount.cli.api.Table;
import hushcount.cli.send.Totals;
import hushcount.privacy.KeptShare;
import hushcount.privacy.Parameters;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A proposal in words, and as JSON. */
record ProposalReport(Proposal proposal, Audience audience, boolean measureOnly) {
    private static final int ENOUGH_LISTENERS = 20_000;

    String text() {
        Table table = new Table(
                List.of("rollup", "settings", "share", "points", "per_key", "caps keep", "95% interval", "error"));
        List<String> findings = new ArrayList<>();
        for (int question = 0; question < proposal.current().size(); question++) {
            RollupForecast proposed = proposal.proposed().get(question);
            addTo(table, "current", proposal.current().get(question));
            if (!measureOnly) {
                addTo(table, "proposed", proposed);
            }
            aboutLargestKey(proposed.question()).ifPresent(findings::add);
            if (!measureOnly && !proposed.answers()) {
                findings.add(
                        "No caps that were tried bring %s within %s on a share that the main key can spare. The proposed ones come closest."
                                .formatted(
                                        proposed.question().name(),
                                        Report.percent(proposed.question().within())));
            }
        }
        findings.add(String.format(
                Locale.ROOT,
                "The main key keeps %s of the budget, and gets %.2f times its current noise.",
                Report.percent(mainShare()),
                Math.sqrt(proposal.given().keys().getFirst().share() / mainShare())));
        findings.add(
                "The error is against the raw truth, for nine such keys in ten. It is that of the estimate where a rollup has one, and else of the count.");
        if (audience.scale() > 1 && audience.sample().listeners() < ENOUGH_LISTENERS) {
            findings.add(
                    "Only %s listeners were sampled, which may miss rare heavy ones, such as bots. Confirm it with a larger --sample."
                            .formatted(Totals.grouped(audience.sample().listeners())));
        }
        return "For %s listeners, judged from %s.%n%n%s%n%n%s"
                .formatted(Totals.grouped(audience.listeners()), audience.origin(), table, String.join("\n", findings));
    }

    /** Caps that suit a small key can take most of a large one's events. */
    private Optional<String> aboutLargestKey(Question question) {
        Parameters proposed = proposal.parameters();
        List<KeptShare> table =
                proposed.keys().get(question.keyIndexIn(proposed)).rule().kept().rows();
        if (table.isEmpty()) {
            return Optional.empty();
        }
        KeptShare largest = table.getLast();
        double events = (double) largest.count() / largest.share();
        if (2 * events < question.events()) {
            return Optional.of(
                    ("The largest %s has about %s events a day, and keys of over twice that would have no estimate."
                                    + " If these are only some of your listeners, give their full number with --listeners.")
                            .formatted(question.name(), Totals.grouped(Advice.rounded(events))));
        }
        return Optional.of(
                        "The largest %s keeps only %s of its events, so its estimate is rougher. Ask about its size if it matters more."
                                .formatted(question.name(), Report.percent(largest.share())))
                .filter(_ -> largest.share() < 0.5);
    }

    private static void addTo(Table table, String settings, RollupForecast forecast) {
        table.add(
                forecast.question().name(),
                settings,
                Report.percent(forecast.rollup().share()),
                Totals.grouped(forecast.points()),
                Totals.grouped(forecast.perKey()),
                Report.percent(forecast.kept()),
                "±" + Report.percent(forecast.reach()),
                "±" + Report.percent(forecast.error()));
    }

    private double mainShare() {
        return proposal.parameters().keys().getFirst().share();
    }

    Map<String, Object> json() {
        return new TreeMap<>(Map.of(
                "main_key_share", mainShare(),
                "questions",
                        IntStream.range(0, proposal.current().size())
                                .mapToObj(question -> new TreeMap<>(Map.of(
                                        "key",
                                                proposal.current()
                                                        .get(question)
                                                        .rollup()
                                                        .fields(),
                                        "current", describe(proposal.current().get(question)),
                                        "proposed", describe(proposal.proposed().get(question)))))
                                .toList()));
    }

    private static Map<String, Object> describe(RollupForecast forecast) {
        return new TreeMap<>(Map.of(
                "share",
                forecast.rollup().share(),
                "points",
                forecast.points(),
                "per_key",
                forecast.perKey(),
                "kept",
                forecast.kept(),
                "interval",
                forecast.reach(),
                "error",
                forecast.error(),
                "answers",
                forecast.answers()));
    }
}
