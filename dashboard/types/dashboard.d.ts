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
  estimate_low?: number | null;
  estimate_high?: number | null;
  refused_percent?: number | null;
  saturated?: boolean | null;
  listed?: boolean;
  listed_only?: boolean;
  unconfirmed?: boolean;
  delayed?: boolean | null;
  incomplete?: boolean;
  change_incomplete?: boolean;
  change_since?: string;
  missing_minutes?: number;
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

/** An estimate of raw events. Its stddev is the noise's alone. */
interface Estimate extends Figure {
  refusedShare: number;
}

type Quality = "good" | "fair" | "rough" | "at least" | "noise" | "delayed" | "incomplete" | "delayed and incomplete";

/** What a reader is told of a row. */
interface Answer {
  value: number;
  /** None if it has neither end. */
  low: number | undefined;
  /** None if the interval has no upper end. */
  high: number | undefined;
  interval: string;
  quality: Quality;
}

/** The main key or a rollup. */
interface View {
  key: string[];
  caps: { points: number; per_key: number; per_hour: number | null };
  max_stddev: number;
  min_threshold: number;
  publish?: "minutely" | "hourly" | "daily" | "watched";
  /** The only types of event that it counts, if it is filtered by type. */
  types?: string[];
}

interface Privacy extends View {
  epsilon: number;
  delta: number;
  lookups: "any" | "listed";
  known_keys: boolean;
  rollups: View[];
}

interface Catalogue {
  field: string | null;
  columns: string[];
  stored: string | null;
  /** The token's scope, if it has one. */
  where?: Record<string, string[]>;
}

/** An artist, album or label of the catalogue. */
interface Name {
  column: string;
  name: string;
  /** Only where another has the same name. */
  id: string | null;
  artists: string[];
  labels: string[];
}

/** All that a page's numbers depend on, but for its token, which never changes. Minutes count from the epoch. */
interface Question {
  address: string;
  minute: number;
  catalogue: Catalogue;
  /** Changes with whatever can change the answers about a published minute. */
  state: string;
}

/** What a question asks of its release. Whatever is read or drawn follows from this, never from the present address. */
interface Scene extends Question {
  privacy: Privacy;
  view: View;
  /** Whether that day had this view. If not, the node would answer for an artist with her tracks, which count otherwise. */
  hasDayBefore: boolean;
  /** Those of the catalogue that describe the view's first field. */
  columns: string[];
  /** The one of them by which the ranking adds up its rows. */
  group: string | undefined;
  /** Values of the view's other fields, and of the catalogue's columns. */
  filters: Key;
  /** Columns of the catalogue that must be empty. */
  without: string[];
  search: string;
  /** The fields of a key that the address names, if the first is among them. */
  chosen: Key | undefined;
}

/** What the chart shows at one minute of the day. */
interface Point {
  label: string;
  /** What the line or the bar shows: estimates at every point, or counts at every point. */
  today?: Figure;
  answer?: Answer;
  unfinished?: boolean;
  /** Drawn only if it can be compared. */
  yesterday?: Figure;
  yesterdayText?: string;
}
