package hushcount.cli.plan;

import hushcount.generator.*;
import hushcount.privacy.*;
import hushcount.privacy.adaptive.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.stream.*;

/** Lab SHAPE SEED THRESHOLDS VARIANT...: a variant is points,meanPrice,highestStep,millionsLookedUp,assumedRefused. */
public class Lab {
    static long t0 = System.nanoTime();
    static void say(String s) { System.out.printf("[%3d s] %s%n", (System.nanoTime() - t0) / 1_000_000_000, s); }
    static long numberOf(byte[] key) {
        List<String> v = KeyCodec.decode(key);
        return GeneratedPopulation.key(Integer.parseInt(v.get(0)), Integer.parseInt(v.get(1)));
    }
    static double beyondThree(SplittableRandom random) {
        while (true) {
            double x = Math.sqrt(9 - 2 * Math.log(1 - random.nextDouble()));
            if (random.nextDouble() * x < 3) return x;
        }
    }
    record Plan(String name, Trial trial, Set<Long> found, Set<Long> all) {}

    public static void main(String[] a) {
        Shape shape = Shape.NAMED.get(a[0]).withListeners(Integer.getInteger("listeners", 10_000_000));
        long seed = Long.parseLong(a[1]);
        Model model = new Model(shape, seed);
        Population p0 = new GeneratedPopulation(model), p1 = new GeneratedPopulation(model.onDay(1));
        Trial first = new Trial(CapChooser.firstDay(Parameters.DEFAULT), p0, ~seed);
        Map<Long, Long> listed = new ConcurrentSkipListMap<>(), small = new ConcurrentHashMap<>();
        Calibration before = first.plan().calibration();
        double noise = before.stddev(0, Activity.MINUTE);
        {
            Simulation s0 = new Simulation(p0, 1, List.of(first));
            s0.forEachKey(() -> new Releases(s0, first), (r, key) -> {
                if (key.total() >= noise) {
                    boolean is = r.publish(key) <= Activity.MINUTE;
                    (is ? listed : small).put(key.key(), r.counts()[Activity.MINUTE]);
                }
            });
        }
        Releases tallies = new Releases(first, 1);
        double counted = tallies.countedEvents(Activity.MINUTE).orElseThrow();
        say("noise " + noise + " listed " + listed.size() + " small " + small.size() + " refused " + tallies.mostRefusedShare(Activity.MINUTE) + " next " + first.dayAfter(1).caps().points());
        Activity act = Activity.published(before, IntStream.range(0, 16).mapToObj(l -> first.activity(l, 1)[Activity.MINUTE]).toList());
        StringBuilder b = new StringBuilder(act.listeners() + " demand refused:");
        for (int p : new int[] {80, 100, 120, 140, 170, 200, 240, 280, 320, 400, 500})
            b.append(" %d:%.3f".formatted(p, 1 - act.demandUpTo(p, act.ignoredListeners()) / act.demand(act.ignoredListeners())));
        say(b.toString());
        // Noise alone, drawn only where it passes three deviations.
        SplittableRandom random = new SplittableRandom(seed);
        double tail = Normal.tail(3);
        for (int region = 0; region < Math.min(shape.regions(), 640_000_000L / shape.tracks() + 2); region++)
            for (double t = 0; (t += 1 + Math.floor(Math.log(random.nextDouble()) / Math.log1p(-tail))) < shape.tracks(); )
                if (!listed.containsKey(GeneratedPopulation.key((int) t, region)))
                    small.putIfAbsent(GeneratedPopulation.key((int) t, region), Math.round(noise * beyondThree(random)));
        int[] items = small.entrySet().stream().filter(e -> e.getValue() > 2.9 * noise).mapToInt(e -> GeneratedPopulation.trackOf(e.getKey())).filter(t -> t < shape.tracks()).distinct().sorted().toArray();
        List<Plan> plans = new ArrayList<>();
        LookUps.LAB_LOOKED = 1;
        for (String variant : Arrays.copyOfRange(a, 3, a.length)) {
            String[] v = variant.split(",");
            int points = Integer.parseInt(v[0]);
            PriceChooser.MOST_MEAN_PRICE = Double.parseDouble(v[1]);
            PriceChooser.HIGHEST_STEP = Integer.parseInt(v[2]);
            long millions = Long.parseLong(v[3]);
            LookUps.MOST_OF_CATALOGUE = millions * 1_000_000;
            SelfSetting self = SelfSetting.WITHOUT_HINTS.with(new Fitting(false, 1));
            Parameters day = Parameters.DEFAULT.withCaps(new Caps(points, v.length > 5 ? Integer.parseInt(v[5]) : self.perKeyFor(points, Repeats.EXACT), 0, Repeats.EXACT, self));
            KnownKeys known = new KnownKeys(day, "track");
            listed.forEach((key, count) -> known.addListed(before, first.nameOf(key), count));
            known.lookUp(new LookUps(before, Prices.NONE, (keys, out) -> keys.forEach(k -> out.accept(k, small.getOrDefault(numberOf(k), 0L)))),
                    millions == 0 ? Stream.empty() : IntStream.of(items).mapToObj(String::valueOf), millions == 0 ? 0 : shape.tracks());
            known.addRefusedShare(Calibration.of(day), Double.parseDouble(v[4]));
            PriceChooser.Choice choice = known.choosePrices(counted * act.demandBetween(0, points) / act.demandBetween(0, 240));
            Set<Long> all = new HashSet<>();
            known.choose(List.of(), (key, _) -> all.add(numberOf(key)));
            Calibration c = Calibration.of(day.priced(choice.meanPrice())).withPrices(choice.prices().isEmpty() ? null : "x");
            plans.add(new Plan(variant, new Trial(c, choice.prices(), p1, seed), null, all));
            say(variant + " mean " + choice.meanPrice() + " table " + choice.prices().toBytes().length + " known " + all.size());
        }
        small.clear();
        Simulation s = new Simulation(p1, 1, plans.stream().map(Plan::trial).toList());
        say("simulated");
        String[] names = a[2].split(",");
        double[] ts = Arrays.stream(names).mapToDouble(t -> Double.parseDouble(t.split(":")[0])).toArray();
        double[] slopes = Arrays.stream(names).mapToDouble(t -> t.contains(":") ? Double.parseDouble(t.split(":")[1]) : 0).toArray();
        Set<Long> hits = model.onDay(1).hits().stream().map(h -> GeneratedPopulation.key(h.track(), 0)).collect(Collectors.toSet());
        for (Plan plan : plans) {
            Map<Long, Double> known = new HashMap<>();
            plan.all.forEach(k -> known.put(k, ts[0]));
            Calibration c = plan.trial.plan().calibration();
            Map<Long, Integer> waits = new ConcurrentSkipListMap<>();
            record Score(Releases r, Releases plain, UsefulShare[] e, UsefulShare[] n) {}
            java.util.function.Supplier<UsefulShare[]> shares = () -> Stream.generate(() -> new UsefulShare(13)).limit(ts.length).toArray(UsefulShare[]::new);
            List<Score> parts = s.forEachKey(() -> new Score(new Releases(s, plan.trial).knowing(known), null, shares.get(), shares.get()), (sc, key) -> {
                int step = plan.trial.priceStepOf(key.key());
                if (key.total() < 3 * c.stddev(0, Activity.MINUTE) * Prices.noiseFactor(step) || !sc.r.mayList(key)) return;
                int from = sc.r.publish(key);
                if (from == 1440) return;
                if (hits.contains(key.key())) waits.put(key.key(), from - (int) Arrays.stream(key.raw()).filter(x -> x == 0).count());
                long[] est = sc.r.estimates(key.group(), from, 13);
                for (int i = 0; i < ts.length; i++) {
                    int m = from;
                    if (i > 0 && known.containsKey(key.key()))
                        while (m < 1440 && !(m % 32 == 31 && sc.r.counts()[m] >= Math.max(ts[i], slopes[i] / Prices.noiseFactor(step)) * sc.r.stddev(m)) && sc.r.counts()[m] < c.threshold(0, step, m)) m++;
                    sc.e[i].add(key, m, est);
                    sc.n[i].add(key, m, sc.r.counts());
                }
            });
            StringBuilder out = new StringBuilder("%-22s refused %.1f".formatted(plan.name, 100 - 100.0 * s.counted(s.indexOf(plan.trial))[1439] / s.raw()[1439]));
            for (int i = 0; i < ts.length; i++) {
                int k = i;
                UsefulShare e = parts.stream().map(x -> x.e[k]).reduce(UsefulShare::merge).get(), n = parts.stream().map(x -> x.n[k]).reduce(UsefulShare::merge).get();
                out.append(" | %s: %.2f (%.1f) c%.1f".formatted(names[i], 100 * e.of(s), 100 * e.rightShare(), 100 * n.of(s)));
            }
            say(out + " hits " + waits.values());
        }
    }
}
