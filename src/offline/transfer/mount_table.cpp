#include "offline/transfer/mount_table.h"

#include <algorithm>
#include <sstream>

#include "base/paths.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

bool is_inside(const fs::path& path, const fs::path& directory) {
  return std::ranges::mismatch(directory, path).in1 == directory.end();
}

/// Appends `suffix`, which may be absolute or ".", and leaves no trailing slash.
fs::path join_paths(const fs::path& directory, const fs::path& suffix) {
  return (directory / suffix.relative_path() / "").lexically_normal().parent_path();
}

bool is_accessible(const fs::path& path) {
  std::error_code inaccessible;
  return fs::exists(path, inaccessible);
}

/// Returns nothing if `directory` is absent or inaccessible.
std::vector<fs::path> list_entries(const fs::path& directory) {
  std::error_code inaccessible;
  return {fs::directory_iterator(directory, inaccessible), fs::directory_iterator()};
}

std::vector<std::string> split_text(const std::string& text, char separator) {
  std::vector<std::string> fields;
  std::istringstream stream(text);
  for (std::string field; std::getline(stream, field, separator);) fields.push_back(field);
  return fields;
}

/// Replaces each backslash and three octal digits by their character.
std::string unescape_mount_field(std::string text) {
  for (size_t index = 0; index + 3 < text.size(); ++index) {
    if (text[index] != '\\' || text.find_first_not_of("01234567", index + 1) < index + 4) continue;
    text.replace(index, 4, 1, static_cast<char>(std::stoi(text.substr(index + 1, 3), nullptr, 8)));
  }
  return text;
}

/// Adds all of `lower` but its failure units.
void add_lower_layer(const BackingStorage& lower, BackingStorage& storage) {
  storage.paths.insert(storage.paths.end(), lower.paths.begin(), lower.paths.end());
  if (storage.volatility.empty()) storage.volatility = lower.volatility;
}

}  // namespace

bool FileSystemPath::contains_path(const FileSystemPath& other) const {
  return device == other.device && is_inside(other.path, path);
}

FileSystemPath MountTable::Mount::translate_path(const fs::path& path) const {
  return {root.device, join_paths(root.path, path.lexically_relative(mount_point))};
}

MountTable::MountTable()
    : MountTable(read_file_if_exists("/proc/self/mountinfo").value_or(""), "/sys") {
  if (mounts_.empty()) throw std::runtime_error("pruning needs /proc/self/mountinfo");
}

MountTable::MountTable(const std::string& mountinfo, fs::path sysfs_directory)
    : sysfs_directory_(std::move(sysfs_directory)) {
  MountIds ids;
  for (const std::string& line : split_text(mountinfo, '\n')) {
    // ID PARENT MAJOR:MINOR ROOT MOUNT_POINT OPTIONS [TAG...] - TYPE SOURCE OPTIONS
    const std::vector<std::string> fields = split_text(line, ' ');
    const size_t separator = std::ranges::find(fields, "-") - fields.begin();
    if (separator < 6 || separator + 3 >= fields.size()) {
      throw std::runtime_error("malformed line in mountinfo: " + line);
    }
    Mount mount{fields[0],
                fields[1],
                {fields[2], unescape_mount_field(fields[3])},
                unescape_mount_field(fields[4]),
                fields[separator + 1],
                unescape_mount_field(fields[separator + 2]),
                split_text(fields[separator + 3], ',')};
    for (std::string& option : mount.options) option = unescape_mount_field(option);
    // NFS shows the root of every mount as "/", and its directory only in HOST:/PATH.
    if (const size_t colon = mount.source.find(":/");
        mount.type.starts_with("nfs") && colon != std::string::npos) {
      mount.root.path = mount.source.substr(colon + 1);
    }
    ids.insert(mount.id);
    mounts_.push_back(std::move(mount));
  }
  for (Mount& mount : mounts_) {
    if (mount.parent_id == mount.id || !ids.contains(mount.parent_id)) mount.parent_id.clear();
  }
}

BackingStorage MountTable::trace_path(const fs::path& path) const { return trace_path(path, {}); }

std::vector<FileSystemPath> MountTable::list_subtrees(const fs::path& directory) const {
  std::vector<FileSystemPath> subtrees;
  if (const Mount* mount = find_mount(directory, {})) {
    subtrees.push_back(mount->translate_path(directory));
  }
  for (const Mount& mount : mounts_) {
    if (is_inside(mount.mount_point, directory) && find_mount(mount.mount_point, {}) == &mount) {
      subtrees.push_back(mount.translate_path(mount.mount_point));
    }
  }
  return subtrees;
}

const MountTable::Mount* MountTable::find_mount(const fs::path& path,
                                                const MountIds& ignored) const {
  for (const Mount* parent = nullptr;;) {
    // Of two children, the one that is nearer to the root hides the other.
    const Mount* child = nullptr;
    for (const Mount& mount : mounts_) {
      if (mount.parent_id == (parent != nullptr ? parent->id : "") && !ignored.contains(mount.id) &&
          is_inside(path, mount.mount_point) &&
          (child == nullptr || is_inside(child->mount_point, mount.mount_point))) {
        child = &mount;
      }
    }
    if (child == nullptr) return parent;
    parent = child;
  }
}

BackingStorage MountTable::trace_path(const fs::path& path, MountIds ignored) const {
  const Mount* mount = find_mount(path, ignored);
  if (mount == nullptr) return {};
  ignored.insert(mount->id);
  const FileSystemPath position = mount->translate_path(path);
  BackingStorage storage{{"file system " + position.device}, {position}, {}};
  const std::string& type = mount->type;
  if (type == "tmpfs" || type == "ramfs" || type == "devtmpfs" || type == "rootfs") {
    storage.volatility = "in memory (" + type + ")";
  } else if (type == "zfs") {
    storage.failure_units.insert("pool " + mount->source.substr(0, mount->source.find('/')));
  } else if (type == "overlay") {
    for (const std::string& option : mount->options) {
      if (option == "volatile" || option == "fsync=volatile") {
        storage.volatility = "in an overlay with the option volatile, which ignores fsync";
      } else if (option.starts_with("upperdir=") && !option.starts_with("upperdir=/")) {
        storage.volatility =
            "in an overlay with the relative " + option + ", which may be in memory";
      } else if (option.starts_with("upperdir=")) {
        BackingStorage upper =
            trace_lower_layer(*mount, option.substr(option.find('=') + 1), position.path, ignored);
        add_lower_layer(upper, storage);
        storage.failure_units.merge(upper.failure_units);
      }
    }
  } else if (type == "fuse" || type.starts_with("fuse.")) {
    // Only the daemon knows its disks, but one that mirrors a directory names it as the source.
    std::error_code inaccessible;
    if (fs::is_directory(mount->source, inaccessible)) {
      add_lower_layer(trace_lower_layer(*mount, mount->source, position.path, ignored), storage);
    }
  }
  for (const fs::path& device : list_block_devices(*mount)) {
    add_block_device(device, ignored, storage);
  }
  return storage;
}

BackingStorage MountTable::trace_lower_layer(const Mount& mount, const fs::path& directory,
                                             const fs::path& path, const MountIds& ignored) const {
  if (!directory.is_absolute()) return {};
  if (is_inside(directory, mount.mount_point)) {
    return trace_path(join_paths(directory, path), ignored);
  }
  std::error_code error;
  const fs::path resolved = fs::canonical(directory, error);
  // The mount table needs no access, so the part that this user cannot search counts as spelled.
  if (error == std::errc::permission_denied && directory.has_relative_path()) {
    return trace_lower_layer(mount, directory.parent_path(),
                             directory.filename() / path.relative_path(), ignored);
  }
  // A directory that is absent belongs to another mount namespace, as that of a container does.
  return error ? BackingStorage{} : trace_path(join_paths(resolved, path), ignored);
}

std::vector<fs::path> MountTable::list_block_devices(const Mount& mount) const {
  const fs::path device = sysfs_directory_ / "dev/block" / mount.root.device;
  if (is_accessible(device)) return {device};
  if (mount.type != "btrfs") return {};
  // Btrfs has an anonymous device number, and its source is one of its devices.
  std::error_code absent;
  const fs::path target = fs::canonical(mount.source, absent);
  const fs::path name = (absent ? fs::path(mount.source) : target).filename();
  for (const fs::path& volume : list_entries(sysfs_directory_ / "fs/btrfs")) {
    if (is_accessible(volume / "devices" / name)) return list_entries(volume / "devices");
  }
  return {};
}

void MountTable::add_block_device(const fs::path& device, const MountIds& ignored,
                                  BackingStorage& storage) const {
  fs::path disk = fs::canonical(device);
  if (is_accessible(disk / "partition")) disk = disk.parent_path();
  const std::string name = disk.filename();
  storage.failure_units.insert("disk " + name);
  if (name.starts_with("zram") || name.starts_with("ram")) {
    storage.volatility = "in memory (" + name + ")";
  }
  for (const fs::path& member : list_entries(disk / "slaves")) {
    add_block_device(member, ignored, storage);
  }
  // An image counts as a disk of its own, as that of a virtual machine does.
  if (const auto text = read_file_if_exists(disk / "loop/backing_file")) {
    const std::string image = text->substr(0, text->rfind('\n'));
    storage.failure_units.insert("image " + image);
    add_lower_layer(trace_path(image, ignored), storage);
    if (storage.volatility.empty() && image.ends_with(" (deleted)"))
      storage.volatility = "in the disk image " + image;
  }
}

}  // namespace talvik
