# After a restart of the mount, a view committed only its second half

**Found by** a model acting as tester, on the real programs.

**How it showed.** A view had read and sold a seat when its mount restarted. The program's next `mkdir -p` began a new view of the same name, whose commit
lacked the first half's conditions and writes. The seat had two bookings.

**Cause.** The names of views, which prevent this after a crash of the worker, were only in the supervisor's memory.

**Fix.** Each view record is also written to a file beside the control socket, and the next mount of the path adds those views as finished ones. The memory file
stays, so that a crash does not depend on a file that another mount of the same path may have replaced.

**Cost.** A second `pwrite` for each record. An abandoned view now keeps its name through restarts, until `rmdir` or its eviction.

**Test.** `TestRestartedMountKeepsOutcomesOfViews`.
