// The kernel fields that the programs read. libbpf relocates their offsets at load time (CO-RE).
#pragma once

#include <linux/types.h>

#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
struct ns_common {
  unsigned int inum;
};
struct pid_namespace {
  struct ns_common ns;
};
struct upid {
  int nr;
  struct pid_namespace* ns;
};
struct pid {
  unsigned int level;
  struct upid numbers[];
};
struct qstr {
  const unsigned char* name;
};
struct dentry {
  struct qstr d_name;
};
struct path {
  struct dentry* dentry;
};
struct inode {
  unsigned long i_ino;
  long long i_size;
};
struct file {
  struct path f_path;
  struct inode* f_inode;
  unsigned int f_flags;
};
struct fdtable {
  struct file** fd;
};
struct files_struct {
  struct fdtable* fdt;
};
struct mm_struct {
  struct file* exe_file;
  unsigned long arg_start, arg_end, env_start, env_end;
};
typedef struct {
  unsigned long sig[1];
} sigset_t;
struct thread_info {
  unsigned long flags;
};
struct sigpending {
  sigset_t signal;
};
struct signal_struct___threads {
  int nr_threads;
};
struct task_struct {
  struct signal_struct___threads* signal;
  struct sigpending pending;
  struct thread_info thread_info;
  __u64 start_boottime;
  struct mm_struct* mm;
  struct task_struct* group_leader;
  struct pid* thread_pid;
  __u64 start_time;
  struct files_struct* files;
  struct task_struct* parent;  // The tracer, if there is one.
  unsigned int ptrace;
  int exit_code;
  sigset_t blocked;
};
struct linux_binprm {
  const char* filename;
};
struct kernfs_node {
  __u64 id;
  const char* name;
};
struct cgroup_root {
  int hierarchy_id;
};
struct cgroup_subsys_state {
  struct cgroup* cgroup;
  struct cgroup_subsys_state* parent;
};
struct cgroup {
  struct cgroup_subsys_state self;
  struct kernfs_node* kn;
  struct cgroup_root* root;
};
struct sigaction {
  void* sa_handler;
};
struct k_sigaction {
  struct sigaction sa;
};
#pragma clang attribute pop
