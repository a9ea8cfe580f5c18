package hushcount.server.http;

import hushcount.server.identity.Role;
import hushcount.server.store.HeapShares;
import hushcount.server.view.HeapLender;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/** A node's shares for each class of request. What it lends comes from the reads', so that ingest goes on. */
public final class Lanes implements HeapLender {
    private final Map<RequestClass, Admission> admissions = new EnumMap<>(RequestClass.class);

    public Lanes() {
        this(new HeapShares(Runtime.getRuntime().maxMemory()));
    }

    Lanes(HeapShares heap) {
        var ofAll = new SharedHeap(heap.allHttpRequests());
        SharedHeap ofAnalysts = ofAll.part(heap.largestHttpRequest());
        for (RequestClass lane : RequestClass.values()) {
            admissions.put(lane, lane.newAdmission(heap, lane.role() == Role.ANALYST ? ofAnalysts : ofAll));
        }
    }

    Admission of(RequestClass lane) {
        return Objects.requireNonNull(admissions.get(lane));
    }

    @Override
    public Loan lend(long bytes) throws InterruptedException {
        return of(RequestClass.READ).lend(bytes);
    }
}
