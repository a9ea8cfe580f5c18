package hushcount.cli.report;

import static hushcount.cli.report.OwnRollup.TYPE;

import hushcount.cli.api.Api;
import hushcount.cli.read.Answer;
import hushcount.cli.report.Report.Part;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** Chooses a report's parts: one for each type that the subject's own rollup counts, and then the subject as it was given. */
final class ReportReader {
    private ReportReader() {}

    static Report read(Api api, Map<String, String> subject, Days days) {
        JsonNode privacy = api.read("/v1/privacy?day=" + LocalDate.ofInstant(days.end(), ZoneOffset.UTC))
                .require();
        Set<String> notes = new LinkedHashSet<>();
        List<Part> parts = new ArrayList<>();
        List<OwnRollup> rollups = subject.containsKey(TYPE) ? List.of() : OwnRollup.of(subject.keySet(), privacy);
        for (OwnRollup rollup : rollups) {
            Map<String, String> key = new LinkedHashMap<>(subject);
            key.put(TYPE, rollup.type());
            PartReader ofType = new PartReader(api, key, days.asPublished(rollup.publishing()), privacy, notes);
            if (ofType.hasTotal("the rollup of " + rollup.type() + " events")) {
                parts.add(ofType.read(rollup.type()));
            }
        }
        PartReader asGiven = new PartReader(api, subject, days, privacy, notes);
        if (parts.isEmpty() || asGiven.hasTotal("the events of every type")) {
            parts.add(asGiven.read(""));
        }
        Answer.noteOnMissingMinutes(parts.stream().map(Part::total)).ifPresent(notes::add);
        return new Report(subject, days, parts, List.copyOf(notes));
    }
}
