# A moved disk had its original's id if both were made in the same second

- **Found by** a tester (model).
- **Showed as** a log that continued with 20 of 30 acknowledged entries. Two etcd members had moved to new disks, and a later boot mounted the old ones.
- **Cause.** A copy differed from its original only in the directory's creation time, and `mkfs` gives a root directory whole seconds.
- **Fix.** The id also covers the creation time of the file `identity`. The copy of a file is created after its original, so this no longer rests on chance. It applies to the disks of all roles.
  A label of an earlier release keeps its id when the upgrade rewrites it.
- **Rejected.** The file system's id: on XFS it follows the device number, which can change at a boot, and two of those changes would make a healthy disk a replaced one.
  A number that each start advances and the peers remember: it would also catch a block-level image, but it cannot tell such an original from a disk that was rolled back, which must rejoin without an operator.
  A cold start could instead refuse only if a *majority* of the disks is behind what the peers remember. That is not tried, and it is the next step for images and for file systems without a creation time.
- **Test.** `DiskLabelTest`.
- **Cost.** A new label takes two writes. A crash between them leaves the directory unformatted.
