package hushcount.server.view;

import hushcount.privacy.Parameters;
import hushcount.server.view.Schedule.Spending;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What each day cost a listener who was active on it. A day has one charge, or several if a
 * lost cluster and its successor both published it.
 */
public record SpentBudget(NavigableMap<Integer, List<Parameters>> byDay) {
    /** Entries that overlap add up. */
    public static SpentBudget of(List<Spending> entries) {
        NavigableMap<Integer, List<Parameters>> byDay = new TreeMap<>();
        for (Spending entry : entries) {
            for (int day = entry.firstDay(); day <= entry.lastDay(); day++) {
                byDay.computeIfAbsent(day, _ -> new ArrayList<>()).add(entry.parameters());
            }
        }
        return new SpentBudget(byDay);
    }

    /** Joins two accounts of the same history. Each day costs as much as either says. */
    public SpentBudget union(SpentBudget other) {
        NavigableMap<Integer, List<Parameters>> joined = new TreeMap<>(byDay);
        other.byDay.forEach((day, charges) -> joined.merge(day, charges, SpentBudget::union));
        return new SpentBudget(joined);
    }

    /** A day with no record may have been lost, so it costs as much as the recorded days on either side of it. */
    public List<Parameters> charges(int firstDay, int lastDay) {
        return IntStream.rangeClosed(firstDay, lastDay)
                .mapToObj(day -> union(chargesOf(byDay.floorEntry(day)), chargesOf(byDay.ceilingEntry(day))))
                .flatMap(List::stream)
                .toList();
    }

    /** The shortest entries that {@link #of} turns into this. */
    public List<Spending> entries() {
        List<Spending> ended = new ArrayList<>();
        List<Spending> running = new ArrayList<>();
        byDay.forEach((day, charges) -> {
            List<Spending> today = new ArrayList<>();
            for (Parameters charge : charges) {
                int run = IntStream.range(0, running.size())
                        .filter(i -> running.get(i).lastDay() == day - 1
                                && running.get(i).parameters().equals(charge))
                        .findFirst()
                        .orElse(-1);
                today.add(new Spending(run < 0 ? day : running.remove(run).firstDay(), day, charge));
            }
            ended.addAll(running);
            running.clear();
            running.addAll(today);
        });
        return Stream.concat(ended.stream(), running.stream()).toList();
    }

    /** Whether the first spends at least what the second does. */
    public static boolean covers(Parameters one, Parameters other) {
        return one.epsilon() >= other.epsilon() && one.delta() >= other.delta();
    }

    /** Pairs the charges off where one covers the other, and keeps the rest. */
    private static List<Parameters> union(List<Parameters> ours, List<Parameters> theirs) {
        List<Parameters> unpaired = new ArrayList<>(theirs);
        List<Parameters> joined = new ArrayList<>();
        for (Parameters charge : ours) {
            Parameters partner = Stream.concat(
                            unpaired.stream().filter(charge::equals),
                            unpaired.stream().filter(other -> covers(charge, other) || covers(other, charge)))
                    .findFirst()
                    .orElse(charge);
            unpaired.remove(partner);
            joined.add(covers(charge, partner) ? charge : partner);
        }
        joined.addAll(unpaired);
        return joined;
    }

    private static List<Parameters> chargesOf(Map.@Nullable Entry<Integer, List<Parameters>> day) {
        return day == null ? List.of() : day.getValue();
    }
}
