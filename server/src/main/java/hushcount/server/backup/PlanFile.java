package hushcount.server.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import hushcount.privacy.Prices;
import hushcount.server.admin.Refusal;
import hushcount.server.catalogue.CatalogueStore;
import hushcount.server.catalogue.PriceTables;
import hushcount.server.control.orders.ClosedDay;
import hushcount.server.view.Day;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * What a backup's file DAY.plan holds: the controller's record of the day, and its table of prices, without which the day cannot be read.
 *
 * @param prices null if the day has none
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record PlanFile(
        Day day,
        int firstMinute,
        @JsonInclude(JsonInclude.Include.NON_NULL) byte @Nullable [] prices) {
    static PlanFile of(Day day, PriceTables tables) throws IOException {
        ClosedDay closed = new ClosedDay(day);
        Prices prices = tables.pricesOf(day.plan().calibration())
                .orElseThrow(() -> new IOException("this node has no copy of that day's prices yet"));
        return new PlanFile(closed.day(), closed.firstMinute(), prices.isEmpty() ? null : prices.toBytes());
    }

    /** Gives the prices to most of the controller's nodes, which must come before a view names them, and returns the rest. */
    ClosedDay unpackInto(CatalogueStore store) throws IOException {
        if (prices != null) {
            store.share(prices);
        } else if (store.pricesOf(day.plan().calibration()).isEmpty()) {
            throw new Refusal(400, "The backup lacks that day's prices.");
        }
        return new ClosedDay(day, firstMinute);
    }
}
