package hushcount.server.http;

import hushcount.server.identity.Role;
import hushcount.server.store.HeapShares;
import java.util.function.ToLongFunction;

/** Requests that share threads and memory. No lane can use up another's, so readers cannot crowd out ingest. */
enum RequestClass {
    INGEST(Role.INGEST, 512, HeapShares::largeHttpLane),
    READ(Role.ANALYST, 128, HeapShares::largeHttpLane),
    STREAM(Role.ANALYST, 64, HeapShares::streamsLane),
    MONITOR(Role.MONITOR, 8, HeapShares::smallHttpLane),
    OPERATE(Role.OPERATOR, 32, HeapShares::smallHttpLane);

    private final Role role;
    private final int mostRequests;

    @SuppressWarnings("ImmutableEnumChecker") // A method without state.
    private final ToLongFunction<HeapShares> budget;

    RequestClass(Role role, int mostRequests, ToLongFunction<HeapShares> budget) {
        this.role = role;
        this.mostRequests = mostRequests;
        this.budget = budget;
    }

    Role role() {
        return role;
    }

    boolean admits(Role caller) {
        return caller == role || (caller == Role.OPERATOR && role != Role.INGEST);
    }

    Admission newAdmission(HeapShares heap, SharedHeap shared) {
        long leastShareBytes = role == Role.ANALYST ? ReadEndpoints.SMALL_DOWNLOAD_HEAP_BYTES : 0;
        return new Admission(
                mostRequests, budget.applyAsLong(heap), heap.largestHttpRequest(), leastShareBytes, shared);
    }
}
