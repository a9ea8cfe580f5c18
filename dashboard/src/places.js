// Countries have many spellings, and a key has only one. These tell which country a text means.

const FIELDS = ["region", "country"];
const LETTERS = [..."ABCDEFGHIJKLMNOPQRSTUVWXYZ"];
const longNames = new Intl.DisplayNames("en", { type: "region" });
const shortNames = new Intl.DisplayNames("en", { type: "region", style: "short" });

/** Names in common use that browsers do not give. */
const OTHER_NAMES = {
  AE: ["UAE"],
  CD: ["DR Congo", "DRC", "Democratic Republic of the Congo"],
  CG: ["Republic of the Congo"],
  CI: ["Ivory Coast"],
  CV: ["Cabo Verde"],
  CZ: ["Czech Republic"],
  GB: ["UK", "Great Britain", "Britain"],
  KR: ["Korea", "Republic of Korea"],
  MK: ["Macedonia"],
  MM: ["Myanmar", "Burma"],
  MO: ["Macau"],
  NL: ["Holland"],
  RU: ["Russian Federation"],
  SZ: ["Swaziland"],
  TL: ["East Timor"],
  TR: ["Turkey", "Türkiye"],
  US: ["United States of America"],
};

/** ISO 3166's codes of three letters. The code of two follows where it is not their first two. */
const LONG_CODES = `
  AND:AD ARE:AE AFG ATG:AG AIA ALB ARM:AM AGO:AO ATA:AQ ARG ASM AUT:AT AUS ABW:AW ALA:AX AZE BIH:BA BRB:BB BGD:BD BEL
  BFA BGR BHR BDI:BI BEN:BJ BLM BMU BRN:BN BOL BES:BQ BRA BHS:BS BTN BVT BWA BLR:BY BLZ:BZ CAN CCK COD:CD CAF:CF
  COG:CG CHE CIV COK:CK CHL:CL CMR CHN:CN COL CRI CUB CPV:CV CUW:CW CXR CYP CZE DEU DJI DNK:DK DMA DOM DZA ECU EST:EE
  EGY ESH:EH ERI ESP ETH FIN FJI FLK:FK FSM:FM FRO:FO FRA GAB GBR GRD:GD GEO GUF:GF GGY GHA GIB GRL:GL GMB GIN:GN
  GLP:GP GNQ:GQ GRC SGS:GS GTM GUM GNB:GW GUY:GY HKG HMD HND HRV HTI HUN IDN IRL:IE ISR:IL IMN IND IOT IRQ:IQ IRN ISL
  ITA JEY JAM:JM JOR JPN KEN KGZ KHM KIR COM:KM KNA PRK:KP KOR:KR KWT CYM:KY KAZ:KZ LAO LBN LCA LIE LKA LBR:LR LSO LTU
  LUX LVA LBY:LY MAR MCO MDA MNE:ME MAF:MF MDG:MG MHL MKD MLI MMR MNG MAC:MO MNP:MP MTQ:MQ MRT MSR MLT:MT MUS MDV:MV
  MWI MEX:MX MYS MOZ:MZ NAM NCL NER NFK NGA NIC NLD NOR NPL NRU NIU:NU NZL OMN PAN PER PYF:PF PNG:PG PHL PAK:PK POL:PL
  SPM:PM PCN:PN PRI PSE PRT:PT PLW:PW PRY:PY QAT REU ROU SRB:RS RUS RWA SAU SLB:SB SYC:SC SDN SWE:SE SGP SHN SVN:SI
  SJM SVK:SK SLE SMR SEN:SN SOM SUR:SR SSD STP SLV:SV SXM SYR SWZ:SZ TCA TCD:TD ATF:TF TGO THA TJK TKL TLS TKM:TM
  TUN:TN TON TUR:TR TTO TUV:TV TWN TZA UKR:UA UGA UMI USA URY:UY UZB VAT VCT VEN VGB VIR VNM VUT WLF:WF WSM YEM MYT:YT
  ZAF ZMB ZWE`
  .trim()
  .split(/\s+/)
  .map((entry) => ({ long: entry.slice(0, 3), code: entry.slice(4) || entry.slice(0, 2) }));

/** @param {string} field */
export const isPlaceField = (field) => FIELDS.includes(field);

/**
 * An alias such as UK is none. It would get the name of GB, which is another key.
 * @param {string} value
 */
const isCode = (value) =>
  /^[A-Z]{2}$/.test(value) && new Intl.Locale(`und-${value}`).region === value && longNames.of(value) !== value;

/**
 * Spells out a country's code. Any other value stays as it was sent.
 * @param {string} field
 * @param {string} value
 */
export const nameOfValue = (field, value) => (isPlaceField(field) && isCode(value) && longNames.of(value)) || value;

/** @param {string} name */
const lettersOf = (name) =>
  name
    .normalize("NFKD")
    .toLowerCase()
    .replaceAll(/\b(the|and)\b/g, "")
    .replaceAll(/\bsaint\b/g, "st")
    .replaceAll(/[^\p{L}\p{N}]/gu, "");

const CODES_BY_SPELLING = new Map(
  [
    ...LETTERS.flatMap((first) => LETTERS.map((second) => first + second))
      .filter(isCode)
      .flatMap((code) => [code, longNames.of(code), shortNames.of(code)].map((name) => [name, code])),
    ...Object.entries(OTHER_NAMES).flatMap(([code, names]) => names.map((name) => [name, code])),
  ].map(([name, code]) => [lettersOf(String(name)), String(code)]),
);

/**
 * The two-letter code of the country that a text names, by either code or by name.
 * @param {string} field
 * @param {string} text
 */
export const countryOf = (field, text) =>
  isPlaceField(field)
    ? (LONG_CODES.find(({ long }) => long === text.trim().toUpperCase())?.code ??
      CODES_BY_SPELLING.get(lettersOf(text)))
    : undefined;

/** @type {((code: string) => string | undefined)[]} */
const SPELLINGS = [
  (code) => code,
  (code) => code.toLowerCase(),
  (code) => LONG_CODES.find((entry) => entry.code === code)?.long,
  (code) => LONG_CODES.find((entry) => entry.code === code)?.long.toLowerCase(),
  (code) => longNames.of(code),
];

/**
 * A country, spelt as most of the known values are. There is none if those are no countries.
 * @param {string} field
 * @param {string} code
 * @param {string[]} known
 */
export function speltLike(field, code, known) {
  const uses = SPELLINGS.map(
    (spell) =>
      known.filter((value) => {
        const country = countryOf(field, value);
        return country && spell(country) === value;
      }).length,
  );
  const most = Math.max(...uses);
  return most > 0 || known.length === 0 ? SPELLINGS[uses.indexOf(most)]?.(code) : undefined;
}
