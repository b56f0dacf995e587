# Open: an etcd member with a full disk keeps others from rejoining

- **Found by** a tester (model) of the cold start fixes. Script: `revocations/full_member_blocks_other_rejoins`, which is expected to fail.
- **Showed as** a healthy member of five that had not rejoined 30 s after its restart. The other three kept the quorum.
- **Cause.** etcd allows one learner, and a supervisor leaves its learner in place after a failed start.
- **Not fixed, and not attempted,** for lack of time. The supervisor could remove its learner after such a start.
