//! The memory that this process may use, in each form in which Linux limits it.

use std::fs;
use std::path::{Path, PathBuf};

use procfs_core::process::{MountInfo, MountInfos};
use procfs_core::{FromRead, Meminfo, ProcessCGroup, ProcessCGroups};
use rustix::process::{Resource, getrlimit};

/// Version 1 has the first file. Version 2 stops a process at `memory.high`, and kills it at `memory.max`.
const LIMIT_FILE_NAMES: [&str; 3] = ["memory.limit_in_bytes", "memory.high", "memory.max"];

/// Returns the least of the machine's memory, this process's resource limits and the limits of its control groups.
pub(super) fn read_memory_limit_bytes() -> u64 {
    let total_bytes = Meminfo::from_file("/proc/meminfo").ok().map(|meminfo| meminfo.mem_total);
    let resource_limits = [Resource::As, Resource::Data].map(|resource| getrlimit(resource).current);
    let cgroup_limit = read_cgroup_limit_bytes("/proc/self".as_ref());
    resource_limits.into_iter().chain([total_bytes, cgroup_limit]).flatten().min().unwrap_or(u64::MAX)
}

/// Returns the least limit of the control groups of the process in `proc_directory`, and of their visible ancestors.
fn read_cgroup_limit_bytes(proc_directory: &Path) -> Option<u64> {
    let cgroups = ProcessCGroups::from_file(proc_directory.join("cgroup")).ok()?;
    let mounts = MountInfos::from_file(proc_directory.join("mountinfo")).ok()?;
    let directories =
        mounts.iter().flat_map(|mount| cgroups.0.iter().flat_map(|cgroup| list_directories(mount, cgroup)));
    let paths = directories.flat_map(|directory| LIMIT_FILE_NAMES.map(|name| directory.join(name)));
    paths.filter_map(|path| fs::read_to_string(path).ok()?.trim().parse().ok()).min()
}

/// Returns the directories of `cgroup` and its ancestors, if it can limit memory and `mount` shows it.
fn list_directories(mount: &MountInfo, cgroup: &ProcessCGroup) -> Vec<PathBuf> {
    let has_memory_controller = match mount.fs_type.as_str() {
        "cgroup" => {
            mount.super_options.contains_key("memory") && cgroup.controllers.iter().any(|name| name == "memory")
        }
        fs_type => fs_type == "cgroup2" && cgroup.hierarchy == 0,
    };
    // A container without a cgroup namespace sees its group's whole path, but has only that group mounted.
    let relative_path = Path::new(&cgroup.pathname).strip_prefix(&mount.root).ok().filter(|_| has_memory_controller);
    relative_path.into_iter().flat_map(Path::ancestors).map(|path| mount.mount_point.join(path)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the limit of a process in `cgroup`, if `mount_root` of a file system with `files` is mounted.
    fn read_limit(cgroup: &str, mount_root: &str, file_system: &str, files: &[(&str, &str)]) -> Option<u64> {
        let directory = tempfile::tempdir().unwrap();
        let mount_point = directory.path().join("mount");
        let mountinfo = format!("40 36 0:36 {mount_root} {} rw,relatime - {file_system}\n", mount_point.display());
        fs::write(directory.path().join("mountinfo"), mountinfo).unwrap();
        fs::write(directory.path().join("cgroup"), format!("1:cpu:/other\n{cgroup}\n")).unwrap();
        for (path, limit) in files {
            fs::create_dir_all(mount_point.join(path).parent().unwrap()).unwrap();
            fs::write(mount_point.join(path), format!("{limit}\n")).unwrap();
        }
        read_cgroup_limit_bytes(directory.path())
    }

    #[test]
    fn the_least_limit_of_a_version_2_group_and_its_ancestors_counts() {
        let read = |files| read_limit("0::/a/b", "/", "cgroup2 cgroup2 rw", files);
        assert_eq!(read(&[("a/b/memory.max", "max"), ("a/memory.max", "500"), ("other/memory.max", "1")]), Some(500));
        assert_eq!(read(&[("a/b/memory.max", "500"), ("a/b/memory.high", "400")]), Some(400));
        assert_eq!(read(&[("a/b/memory.max", "max")]), None);
    }

    #[test]
    fn the_limit_of_a_version_1_group_counts() {
        let files = [("a/b/memory.limit_in_bytes", "9223372036854771712"), ("a/memory.limit_in_bytes", "300")];
        assert_eq!(read_limit("4:memory:/a/b", "/", "cgroup cgroup rw,memory", &files), Some(300));
    }

    #[test]
    fn the_limit_of_a_container_without_a_cgroup_namespace_counts() {
        let files = [("memory.limit_in_bytes", "200")];
        assert_eq!(read_limit("4:memory:/docker/1f", "/docker/1f", "cgroup cgroup rw,memory", &files), Some(200));
    }

    #[test]
    fn the_memory_limit_is_found() {
        assert!((1 << 20..u64::MAX).contains(&read_memory_limit_bytes()));
    }
}
