/** Field names and their values, in the order of the key's fields. */
type Key = Map<string, string>;

/** A row of the HTTP interface. Its numbers are null for an unlisted key under lookups = "listed". */
interface Row {
  minute: string;
  count: number | null;
  stddev: number | null;
  low: number | null;
  high: number | null;
  estimate?: number | null;
  change?: number | null;
  change_stddev?: number | null;
  change_low?: number | null;
  change_high?: number | null;
  [field: string]: unknown;
}

/** A published number, with its 95% interval. */
interface Figure {
  value: number;
  stddev: number;
  low: number;
  high: number;
}

/** The main key or a rollup. */
interface View {
  key: string[];
  max_stddev: number;
  min_threshold: number;
}

interface Privacy extends View {
  epsilon: number;
  delta: number;
  lookups: "any" | "listed";
  caps: { points: number; per_key: number; per_hour: number | null };
  rollups: View[];
}

/** The release on show, and what the address asks of it. Minutes count from the epoch. */
interface Scene {
  minute: number;
  privacy: Privacy;
  view: View;
  filters: Key;
  search: string;
  /** The key that the address names in full, if it does. */
  chosen: Key | undefined;
}

/** What the chart shows at one minute of the day. */
interface Point {
  label: string;
  today?: Figure;
  unfinished?: boolean;
  estimate?: number;
  yesterday?: Figure;
}
