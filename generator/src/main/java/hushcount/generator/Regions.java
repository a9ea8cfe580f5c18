package hushcount.generator;

import java.util.Arrays;
import java.util.List;

/** The countries that listeners live in, numbered from the largest market down, and their daily rhythm. */
public final class Regions {
    /** Each country's code and its rough offset from UTC in hours. */
    private static final List<String> MARKETS = List.of("""
            US-6 BR-3 MX-6 IN+5 DE+1 GB+0 ID+7 PH+8 ES+1 FR+1 CA-5 IT+1 AR-3 AU+10 TR+3 NL+1 PL+1 JP+9 CL-4 CO-5
            SE+1 PE-5 VN+7 TH+7 MY+8 ZA+2 NO+1 NG+1 EG+2 DK+1 FI+2 BE+1 CH+1 TW+8 NZ+12 PT+0 AT+1 IE+0 CZ+1 KR+9
            EC-5 PK+5 SA+3 UA+2 RO+2 HU+1 IL+2 GT-6 SG+8 GR+2 MA+1 CR-6 DO-4 HK+8 AE+4 UY-3 PY-3 BO-4 KZ+5 SK+1
            VE-4 SV-6 HN-6 PA-5 BG+2 KE+3 BD+6 LT+2 RS+1 HR+1 GH+0 BY+3 NI-6 LV+2 EE+2 LK+5 DZ+1 TN+1 SI+1 NP+6
            IQ+3 JO+3 LB+2 KW+3 QA+3 IS+0 CY+2 LU+1 MT+1 UZ+5 AZ+4 GE+4 AM+4 MD+2 BA+1 AL+1 MK+1 OM+4 BH+3 JM-5
            TT-4 KH+7 MN+8 UG+3 TZ+3 CI+0 SN+0 CM+1 ZM+2 ZW+2 AO+1 MZ+2 ET+3 KG+6 ME+1 MO+8 MU+4 NA+2 BW+2 RW+2
            LY+2 PS+2 LA+7 BN+8 MV+5 FJ+12 BS-5 BB-4 BZ-6 GY-4 SR-3 HT-5 CW-4 CD+1 CG+1 GA+1 BJ+1 TG+0 BF+0 ML+0
            MG+3 MW+2 TJ+5 PG+10 AD+1 MC+1 LI+1 SM+1 CV-1 GN+0 GM+0 SL+0 LR+0 NE+1 TD+1 MR+0 BI+2 DJ+3 LS+2 SZ+2
            SC+4 BT+6 TL+9 AG-4 DM-4 GD-4 KN-4 LC-4 VC-4 GQ+1 GW+0 KM+3 ST+0 SB+11 VU+11 WS+13 TO+13 FM+11 PW+9 MH+12
            """.strip().split("\\s+"));

    public static final int COUNT = MARKETS.size();

    /** Sessions begun in each local hour: a morning commute, a working day and a peak in the late afternoon. */
    private static final double[] SESSIONS_BY_HOUR = {
        42, 27, 18, 14, 15, 26, 52, 85, 102, 104, 105, 108, 113, 115, 118, 126, 136, 140, 133, 121, 108, 96, 82, 62
    };

    private static final double MEAN_SESSIONS =
            Arrays.stream(SESSIONS_BY_HOUR).average().orElseThrow();
    private static final int[] OFFSET_HOURS = MARKETS.stream()
            .mapToInt(market -> Integer.parseInt(market.substring(2)))
            .toArray();

    private Regions() {}

    /** The two-letter code. */
    public static String code(int region) {
        return MARKETS.get(region).substring(0, 2);
    }

    /** Relative size: the largest market has about a fifth of the listeners, and the smallest 1 in 3,000. */
    static double size(int region) {
        return StrictMath.pow(region + 2, -1.35);
    }

    /** The rate of new sessions in a UTC hour, as a multiple of the region's mean. */
    static double rhythm(int region, int utcHour) {
        return SESSIONS_BY_HOUR[localHour(region, utcHour)] / MEAN_SESSIONS;
    }

    static int localHour(int region, int utcHour) {
        return Math.floorMod(utcHour + OFFSET_HOURS[region], 24);
    }
}
