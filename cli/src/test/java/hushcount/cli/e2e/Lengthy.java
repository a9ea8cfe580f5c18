package hushcount.cli.e2e;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** A test that only {@code bin/test -Dlong} runs. */
@Retention(RetentionPolicy.RUNTIME)
@EnabledIfSystemProperty(named = "long", matches = "true", disabledReason = "needs -Dlong")
@interface Lengthy {}
