package hushcount.server.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.FileSystems;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.BiPredicate;

/**
 * The questions to the kernel that Java cannot ask, on 64-bit Linux. Each about a file system returns the structure that the kernel filled, or
 * nothing if it refused, as it does for a file system without that feature.
 */
public final class SystemCalls {
    private static final int LARGEST_ANSWER_BYTES = 1024;
    /** O_RDONLY | O_CLOEXEC. */
    private static final int READ_ONLY = 0x80000;

    private static final int TIME_ERROR = 5;
    private static final int FADV_DONTNEED = 4;
    private static final long SYS_QUOTACTL_FD = 443;
    private static final long Q_GETQUOTA = 0x800007L << 8;
    private static final long USRQUOTA = 0;
    private static final long GRPQUOTA = 1;

    private static final MethodHandle OPEN = NativeMemory.link(
            "open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle CLOSE = NativeMemory.link("close", FunctionDescriptor.ofVoid(JAVA_INT));
    private static final MethodHandle STATFS =
            NativeMemory.link("statfs", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
    private static final MethodHandle IOCTL = NativeMemory.link(
            "ioctl", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS), Linker.Option.firstVariadicArg(2));
    private static final MethodHandle SYSCALL = NativeMemory.link(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS),
            Linker.Option.firstVariadicArg(1));
    private static final MethodHandle GETEUID = NativeMemory.link("geteuid", FunctionDescriptor.of(JAVA_INT));
    private static final MethodHandle GETEGID = NativeMemory.link("getegid", FunctionDescriptor.of(JAVA_INT));

    /** Whose quota. */
    enum Owner {
        USER,
        GROUP
    }

    /** The magic numbers of {@code statfs}. */
    enum Kind {
        BTRFS(0x9123683EL),
        ZFS(0x2FC12FC1L),
        OVERLAY(0x794C7630L);

        private final long magic;

        Kind(long magic) {
            this.magic = magic;
        }

        boolean holds(Path path) {
            return statfs(path)
                    .filter(answer -> answer.get(JAVA_LONG, 0) == magic)
                    .isPresent();
        }
    }

    private SystemCalls() {}

    /** Whether a time daemon has told the kernel that the clock is set, which {@code timedatectl} shows as "synchronized". */
    public static boolean isClockSynchronized() {
        if (!NativeMemory.ON_LINUX) {
            return false;
        }
        try (Arena arena = Arena.ofConfined()) {
            // All zeros ask for no change.
            int state = (int) NativeMemory.call(Linux.ADJTIMEX, arena.allocate(LARGEST_ANSWER_BYTES, Long.BYTES));
            return state >= 0 && state != TIME_ERROR;
        }
    }

    /** Sets the calling thread's nice value, if the process may. Unlike a Java priority, the threads that it starts do not inherit it. */
    public static void setOwnNiceValue(int nice) {
        if (NativeMemory.ON_LINUX) {
            NativeMemory.call(Linux.SETPRIORITY, 0, 0, nice);
        }
    }

    /** Has the next read of a file come from the disk, as far as its pages are written and not mapped. The cache would hide rot. */
    public static void dropFromCache(Path file) {
        var _ = askOpened(
                file, (opened, _) -> (int) NativeMemory.call(Linux.FADVISE, opened, 0L, 0L, FADV_DONTNEED) == 0);
    }

    /** Linked at first use, since other systems lack them or give them another meaning. */
    private static final class Linux {
        static final MethodHandle SETPRIORITY =
                NativeMemory.link("setpriority", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT));
        static final MethodHandle FADVISE = NativeMemory.link(
                "posix_fadvise", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
        static final MethodHandle ADJTIMEX = NativeMemory.link("adjtimex", FunctionDescriptor.of(JAVA_INT, ADDRESS));
    }

    static Optional<MemorySegment> statfs(Path path) {
        return ask(path, (name, answer) -> (int) NativeMemory.call(STATFS, name, answer) == 0);
    }

    /** For a request that only reads. */
    static Optional<MemorySegment> ioctl(Path path, long request) {
        return askOpened(path, (file, answer) -> (int) NativeMemory.call(IOCTL, file, request, answer) == 0);
    }

    /** This process's {@code struct if_dqblk}. */
    static Optional<MemorySegment> quota(Path path, Owner owner) {
        return askOpened(path, (file, answer) -> {
            long id = Integer.toUnsignedLong((int) NativeMemory.call(owner == Owner.USER ? GETEUID : GETEGID));
            long command = Q_GETQUOTA | (owner == Owner.USER ? USRQUOTA : GRPQUOTA);
            return (long) NativeMemory.call(SYSCALL, SYS_QUOTACTL_FD, (long) file, command, id, answer) == 0;
        });
    }

    /** False for a simulated disk, and on a developer's Mac. */
    static boolean reach(Path path) {
        return path.getFileSystem().equals(FileSystems.getDefault()) && NativeMemory.ON_LINUX;
    }

    private static Optional<MemorySegment> askOpened(Path path, BiPredicate<Integer, MemorySegment> call) {
        return ask(path, (name, answer) -> {
            int file = (int) NativeMemory.call(OPEN, name, READ_ONLY);
            if (file < 0) {
                return false;
            }
            try {
                return call.test(file, answer);
            } finally {
                NativeMemory.call(CLOSE, file);
            }
        });
    }

    private static Optional<MemorySegment> ask(Path path, BiPredicate<MemorySegment, MemorySegment> call) {
        if (!reach(path)) {
            return Optional.empty();
        }
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment answer = arena.allocate(LARGEST_ANSWER_BYTES, Long.BYTES);
            return call.test(arena.allocateFrom(path.toString()), answer)
                    ? Optional.of(MemorySegment.ofArray(answer.toArray(JAVA_LONG)))
                    : Optional.empty();
        }
    }
}
