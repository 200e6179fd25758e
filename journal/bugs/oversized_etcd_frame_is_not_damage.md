# A member whose log etcd refused exited at every start

**Found by** setting one bit in the header that follows the last record.

**Cause.** The supervisor's parser accepted frames of up to 64 MiB, and took this one for a torn write. etcd 3.4.23 refuses 10 MiB or
more. The parser also skipped a frame's padding without the flag that etcd requires for that. And a record whose type had changed,
which no checksum covers, could end the supervisor with an error instead of counting as damage.

**Fix.** The parser decodes a header as etcd does, and has its limit. A record that does not parse as its type, or that names another
member, is damage. The member then counts as lost, and rejoins.

**Test.** `operator/oversized_etcd_frame_is_not_damage`, which failed before.
