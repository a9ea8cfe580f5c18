package hushcount.privacy;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The 256 bits from which a day's noise is derived. Whoever holds them can remove the noise. */
public record DaySecret(String hex) {
    private static final Pattern FORMAT = Pattern.compile("[0-9a-f]{64}");

    public DaySecret {
        Require.that(FORMAT.matcher(hex).matches(), "a day's secret must be 64 lower-case hex digits");
    }

    public static DaySecret generate(SecureRandom random) {
        byte[] bytes = new byte[32];
        random.nextBytes(bytes);
        return new DaySecret(HexFormat.of().formatHex(bytes));
    }

    /** HMAC-SHA256 under this secret. Each use starts its messages with a byte of its own. */
    public Mac mac() {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(HexFormat.of().parseHex(hex), "HmacSHA256"));
            return mac;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("this JDK lacks HMAC-SHA256", e);
        }
    }

    @Override
    public String toString() {
        return "DaySecret[hidden]";
    }
}
