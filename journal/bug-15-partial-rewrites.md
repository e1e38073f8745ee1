# Partial rewrites were visible, and logs were not

- **Found by** the mount tester (a model). Scripts: `open_sees_partial_replacement`, `replacement_committed_in_the_middle`, `open_log_never_committed`, `conditional_xattr_commits_partial_rewrite`.
- **Cause.** `O_TRUNC` opens both a file that should appear whole and a log that should appear as it grows. The mount kept both private, with exceptions that were too wide.

| Case | Fix | Test |
| --- | --- | --- |
| A log opened with mode "w" stayed invisible | Content that is written sequentially and line by line commits after 10 s | `TestOpenLogIsCommittedAndOtherRewritesAreNot` |
| After any fork of the writer, every local process read the rewrite | Only its descendants do, until one of them writes to it | `TestForkOfWriterShowsRewriteToNoOtherProcess` |
| 4,096 ranges forced a commit | Up to 16 MiB, the ranges are flattened into one | `TestRewriteWithManyRangesIsOneCommit` |
| A conditional change of an extended attribute forced a commit | It goes to the committed version | `TestConditionalAttributeChangeCommitsNoPartOfRewrite` |

**Cost.** A document that is written in unbuffered lines for over 10 s cannot be told from a log, and is now visible in part, as on a local disk. Committing every rewrite after 10 s was rejected, because it would expose each slow copy and download.

**Still open,** so the first two scripts still fail in one variant each:

- A shell's `>` commits an empty file, because the shell closes the original descriptor (`TestShellRedirectionKeepsOldContentUntilOutput`). Skipping that commit would make `server > log & grep ready log` read the previous run's log.
- The writer's own process reads its uncommitted content after the wait. The old content or an error would break a program that writes, flushes and reopens. A commit would show the part to every site.
