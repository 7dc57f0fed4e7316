/* The least time in which forks can write every file: one process for each, from memory, with no
 * Stoker. Ten files of equal size go in each folder.
 *
 *   cc -O2 benchmarks/fork_floor.c -o /tmp/floor && /tmp/floor EMPTY_FOLDER FORKS FILES MEGABYTES
 */

#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/fs.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static int enter(int parent, long number) {
    char name[32];
    sprintf(name, "%ld", number);
    mkdirat(parent, name, 0755);
    return openat(parent, name, O_RDONLY);
}

static int write_tree(int top, long files, const char *data, long size) {
    for (long first = 0; first < files; first += 10) {
        int folder = enter(top, first);
        for (char name[] = "0"; name[0] <= '9'; name[0]++, data += size) {
            int file = openat(folder, name, O_WRONLY | O_CREAT, 0644);
            if (write(file, data, size) != size || futimens(file, NULL) || close(file))
                return 1;
        }
        close(folder);
    }
    return 0;
}

int main(int count, char **words) {
    if (count != 5)
        return 2;
    long forks = atol(words[2]), files = atol(words[3]) / 10 * 10;
    long size = atol(words[4]) * 1000000 / files, flags = 0;
    char *data = memset(malloc(files * size), 1, files * size);
    int top = open(words[1], O_RDONLY), status, failed = 0;
    ioctl(top, FS_IOC_GETFLAGS, &flags); /* As Stoker does, so that ext4 spreads the trees out. */
    flags |= FS_TOPDIR_FL;
    ioctl(top, FS_IOC_SETFLAGS, &flags);
    double began = now();
    while (forks--)
        if (!fork())
            _exit(write_tree(enter(top, getpid()), files, data, size));
    while (wait(&status) > 0)
        failed |= status;
    printf("  the floor: %.2f s\n", now() - began);
    return failed != 0;
}
