import module java.base;
import hushcount.cli.plan.*;
import hushcount.generator.Model;
import hushcount.generator.Shape;
import hushcount.privacy.Accountant;

/**
 * Compares noise distributions by useful share. It uses each region's exact ratio of raw to counted events and exact
 * growth, and one z for all minutes, so that only the noise differs.
 */
static final int MINUTES = 1440;

interface Noise {
    String name();

    /** The span between the minutes that estimates start from. */
    int span();

    double stddev(int minute);

    /** The inner product of the measurements of two events on one key. */
    double overlap(int first, int second);

    void draw(SplittableRandom random, double[] noise);
}

/** Buffered linear Toeplitz with three buffers, which is within 0.1% of the square-root factorization. */
static final class Blt implements Noise {
    static final double[] DECAY = {0.99923177, 0.98275231, 0.76688808};
    static final double[] WEIGHT = {0.03871475, 0.11265972, 0.31895291};
    final double[] column = new double[MINUTES];
    final double[] stddevs = new double[MINUTES];
    final double norm;

    Blt() {
        Arrays.setAll(column, i -> i == 0 ? 1 : IntStream.range(0, 3).mapToDouble(j -> WEIGHT[j] * Math.pow(DECAY[j], i - 1)).sum());
        norm = Math.sqrt(Arrays.stream(column).map(c -> c * c).sum());
        decode(minute -> minute == 0 ? 1 : 0, stddevs);
        double variance = 0;
        for (int minute = 0; minute < MINUTES; minute++) {
            variance += stddevs[minute] * stddevs[minute];
            stddevs[minute] = Math.sqrt(variance);
        }
    }

    void decode(IntToDoubleFunction gaussian, double[] noise) {
        double[] buffers = new double[3];
        double total = 0;
        for (int minute = 0; minute < MINUTES; minute++) {
            double step = norm * gaussian.applyAsDouble(minute);
            for (int j = 0; j < 3; j++) step -= WEIGHT[j] * buffers[j];
            for (int j = 0; j < 3; j++) buffers[j] = buffers[j] * DECAY[j] + step;
            noise[minute] = total += step;
        }
    }

    public String name() { return "BLT"; }
    public int span() { return 32; }
    public double stddev(int minute) { return stddevs[minute]; }
    public void draw(SplittableRandom random, double[] noise) { decode(_ -> random.nextGaussian(), noise); }

    public double overlap(int first, int second) {
        double sum = 0;
        for (int row = second; row < MINUTES; row++) sum += column[row - first] * column[row - second];
        return sum / (norm * norm);
    }
}

/** Haar trees over blocks, whose totals get the normalized square-root factorization. One block is the plain Haar tree. */
static final class Forest implements Noise {
    final String name;
    final int blocks, depth, span;
    final IntUnaryOperator leaf;
    final double[][] encode, prefix;
    final double[] shares;
    final double[][] weights = new double[MINUTES][];

    Forest(String name, int blocks, int depth, IntUnaryOperator leaf, int firstFine, double fineWeight, int span) {
        this.name = name;
        this.blocks = blocks;
        this.depth = depth;
        this.leaf = leaf;
        this.span = span;
        encode = new double[blocks][blocks];
        for (int j = 0; j < blocks; j++) {
            double entry = 1, squares = 0;
            for (int i = j; i < blocks; i++) {
                encode[i][j] = entry;
                squares += entry * entry;
                entry *= (2.0 * (i - j) + 1) / (2 * (i - j) + 2);
            }
            for (int i = j; i < blocks; i++) encode[i][j] /= Math.sqrt(squares);
        }
        prefix = new double[blocks + 1][blocks];
        for (int j = 0; j < blocks; j++) {
            double[] inverse = new double[blocks];
            for (int i = 0; i < blocks; i++) {
                double rest = i == j ? 1 : 0;
                for (int k = 0; k < i; k++) rest -= encode[i][k] * inverse[k];
                inverse[i] = rest / encode[i][i];
                prefix[i + 1][j] = prefix[i][j] + inverse[i];
            }
        }
        shares = new double[depth + 1];
        for (int minute = 0; minute < MINUTES; minute++) {
            int position = leaf.applyAsInt(minute), block = position >> depth;
            double part = part(position);
            double[] row = weights[minute] = new double[depth + 1];
            for (int j = 0; j < blocks; j++) row[0] = Math.hypot(row[0], (1 - part) * prefix[block][j] + part * prefix[block + 1][j]);
            for (int level = 1; level <= depth; level++) {
                int width = width(level), covered = position % width + 1;
                row[level] = (double) Math.min(covered, width - covered) / width;
            }
            for (int level = 0; level <= depth; level++) shares[level] += row[level] * row[level];
        }
        Arrays.setAll(shares, level -> Math.sqrt(shares[level]) * (level >= firstFine ? fineWeight : 1));
        double total = Arrays.stream(shares).sum();
        Arrays.setAll(shares, level -> shares[level] / total);
        for (double[] row : weights) Arrays.setAll(row, level -> row[level] / Math.sqrt(shares[level]));
    }

    int width(int level) { return 1 << (depth - level + 1); }
    double part(int position) { return (position % (1 << depth) + 1.0) / (1 << depth); }
    public String name() { return name; }
    public int span() { return span; }
    public double stddev(int minute) { return Math.sqrt(Arrays.stream(weights[minute]).map(w -> w * w).sum()); }

    public double overlap(int first, int second) {
        int p = leaf.applyAsInt(first), q = leaf.applyAsInt(second);
        double sum = 0;
        for (double[] row : encode) sum += shares[0] * row[p >> depth] * row[q >> depth];
        for (int level = 1; level <= depth && p / width(level) == q / width(level); level++) {
            sum += 2 * p / width(level) == 2 * q / width(level) ? shares[level] : -shares[level];
        }
        return sum;
    }

    public void draw(SplittableRandom random, double[] noise) {
        double[] ends = new double[blocks + 1], gaussians = new double[depth + 1];
        for (int j = 0; j < blocks; j++) {
            double gaussian = random.nextGaussian() / Math.sqrt(shares[0]);
            for (int block = 1; block <= blocks; block++) ends[block] += prefix[block][j] * gaussian;
        }
        for (int minute = 0, before = -1; minute < MINUTES; minute++) {
            int position = leaf.applyAsInt(minute), block = position >> depth;
            noise[minute] = (1 - part(position)) * ends[block] + part(position) * ends[block + 1];
            for (int level = 1; level <= depth; level++) {
                int shift = depth - level + 1;
                if (position >> shift != before >> shift) gaussians[level] = random.nextGaussian();
                noise[minute] += weights[minute][level] * gaussians[level];
            }
            before = position;
        }
    }
}

/** Caps that charge a repeat by its overlap under this noise. */
record Setting(Noise noise, int points, int perKey, double[] stddevs, double[][] overlaps) implements Bounding {
    static List<Setting> of(Noise noise) {
        double[][] overlaps = new double[MINUTES][MINUTES];
        for (int minute = 0; minute < MINUTES; minute++) {
            double most = 0;
            for (int last = 0; last <= minute; last++) overlaps[minute][last] = most = Math.max(most, noise.overlap(last, minute));
        }
        double[] stddevs = IntStream.range(0, MINUTES).mapToDouble(noise::stddev).toArray();
        return List.of(new Setting(noise, 32, 2, stddevs, overlaps), new Setting(noise, 120, 4, stddevs, overlaps),
                new Setting(noise, 192, 5, stddevs, overlaps));
    }

    public void bound(Diary diary, int[] states, boolean[] counted) {
        double spent = 0;
        for (int event = 0; event < diary.size(); event++) {
            int key = diary.firstOnKey(event), minute = diary.minute(event), plays = states[key] >> 11;
            double cost = plays == 0 ? 1 : 1 + 2 * plays * overlaps[minute][states[key] & 2047];
            counted[event] = plays < perKey && spent + cost <= points;
            if (counted[event]) {
                spent += cost;
                states[key] = (plays + 1) << 11 | minute;
            }
        }
    }
}

void main(String[] args) {
    double z = args.length > 0 ? Double.parseDouble(args[0]) : 10.99;
    double floorPerScale = args.length > 1 ? Double.parseDouble(args[1]) : 1;
    IntUnaryOperator padded = minute -> minute, hourly = minute -> (minute + 1) * 16 / 15 - 1;
    List<Setting> settings = Stream.of(
                    new Forest("Haar", 1, 11, padded, 7, 1, 32),
                    new Forest("Haar, fine levels x 0.5", 1, 11, padded, 7, 0.5, 32),
                    new Forest("Haar, fine levels x 0.2", 1, 11, padded, 7, 0.2, 32),
                    new Forest("Haar x 0.2, anchors at 64", 1, 11, padded, 6, 0.2, 64),
                    new Forest("Haar stretched to the day x 0.2", 1, 11, minute -> (minute + 1) * 64 / 45 - 1, 6, 0.2, 45),
                    new Forest("Hourly square root", 24, 6, hourly, 1, 1, 60),
                    new Forest("Hourly square root x 0.2", 24, 6, hourly, 1, 0.2, 60),
                    new Blt())
            .flatMap(noise -> Setting.of(noise).stream())
            .toList();
    var population = new GeneratedPopulation(new Model(Shape.REALISTIC.withListeners(10_000_000), 1));
    var simulation = new Simulation(population, 1, 128, settings);
    long[][] raw = IntStream.range(0, simulation.groups()).mapToObj(simulation::raw).toArray(long[][]::new);
    IO.println("noise, RMS, points: useful share of counts, rescaled, rescaled from the anchor");
    for (int index = 0; index < settings.size(); index++) {
        int bounding = index;
        Setting setting = settings.get(index);
        double scale = Accountant.multiplier(2, 0.9e-9) * Math.sqrt(setting.points);
        long[][] counted = IntStream.range(0, raw.length).mapToObj(group -> simulation.counted(bounding, group)).toArray(long[][]::new);
        var parts = simulation.forEachKey(() -> Stream.generate(UsefulShare::new).limit(3).toList(), (shares, key) -> {
            if (key.total() >= 10 * scale) {
                score(setting, scale, z, floorPerScale * scale, key, key.counted(bounding), raw[key.group()], counted[key.group()], shares);
            }
        });
        IO.print("%-34s %.2f %4d:".formatted(
                setting.noise.name(), Math.sqrt(Arrays.stream(setting.stddevs).map(s -> s * s).sum() / MINUTES), setting.points));
        IntStream.range(0, 3).forEach(kind -> IO.print(" %.4f".formatted(
                parts.stream().map(part -> part.get(kind)).reduce(UsefulShare::merge).orElseThrow().of(simulation))));
        IO.println();
    }
}

void score(Setting setting, double scale, double z, double floor, KeyDay key, long[] exact, long[] groupRaw,
        long[] groupCounted, List<UsefulShare> shares) {
    double[] published = new double[MINUTES], stddevs = setting.stddevs;
    setting.noise.draw(new SplittableRandom(key.key()), published);
    Arrays.setAll(published, minute -> exact[minute] + scale * published[minute]);
    int first = 0;
    while (first < MINUTES && (exact[first] < floor || published[first] < floor + setting.perKey + z * scale * stddevs[first])) first++;
    long[][] reported = new long[3][MINUTES];
    for (int minute = first; minute < MINUTES; minute++) {
        int span = setting.noise.span(), anchor = minute < span ? minute : (minute + 1) / span * span - 1;
        double ratio = (groupRaw[minute] + 1.0) / (groupCounted[minute] + 1);
        double carried = published[anchor] * (groupCounted[minute] + 1) / (groupCounted[anchor] + 1);
        double gap = published[minute] - carried;
        double expected = 4 * scale * scale * Math.max(1, stddevs[minute] * stddevs[minute] - stddevs[anchor] * stddevs[anchor]);
        reported[0][minute] = Math.round(published[minute]);
        reported[1][minute] = Math.round(published[minute] * ratio);
        reported[2][minute] = Math.round((gap * gap > expected ? published[minute] - expected / gap : carried) * ratio);
    }
    for (int kind = 0; kind < 3; kind++) shares.get(kind).add(key, first, reported[kind]);
}
