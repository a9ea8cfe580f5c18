/** The disks, volumes and firewall that the fault checker breaks. */
@NullMarked
package hushcount.bench.faults.machine;

import org.jspecify.annotations.NullMarked;
