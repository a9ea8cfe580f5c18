package hushcount.server.http;

import hushcount.server.identity.Role;

/** Requests that share threads and memory. No lane can use up another's, so readers cannot crowd out ingest. */
enum RequestClass {
    INGEST(Role.INGEST, 512, 8),
    READ(Role.ANALYST, 128, 8),
    STREAM(Role.ANALYST, 64, 16),
    MONITOR(Role.MONITOR, 8, 32),
    OPERATE(Role.OPERATOR, 32, 32);

    private final Role role;
    private final int mostRequests;
    private final int partOfHeap;

    RequestClass(Role role, int mostRequests, int partOfHeap) {
        this.role = role;
        this.mostRequests = mostRequests;
        this.partOfHeap = partOfHeap;
    }

    Role role() {
        return role;
    }

    boolean admits(Role caller) {
        return caller == role || (caller == Role.OPERATOR && role != Role.INGEST);
    }

    Admission newAdmission() {
        return newAdmission(Runtime.getRuntime().maxMemory());
    }

    Admission newAdmission(long heapBytes) {
        long leastShareBytes = role == Role.ANALYST ? ReadEndpoints.SMALL_DOWNLOAD_HEAP_BYTES : 0;
        return new Admission(mostRequests, heapBytes / partOfHeap, heapBytes / 3, leastShareBytes);
    }
}
