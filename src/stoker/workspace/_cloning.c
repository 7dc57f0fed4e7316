/* Makes plain files and folders from a list of steps, without the interpreter's lock.
 *
 * `cloning.py` says what the steps are, and decides all of them. No link is ever followed.
 */

#define _GNU_SOURCE
#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/inotify.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

#define DEPTH_MAX 300
#define NAME_BYTES_MAX 255

enum { ENTER, LEAVE, FINISH_FOLDER, WRITE, FINISH_FILE };

typedef struct {
    int64_t seconds, nanoseconds, start, offset, size;
    uint32_t mode;
    uint16_t action, name_bytes;
} Step;

typedef struct {
    int64_t mode, size, mtime_ns, ctime_ns, inode, watch;
} Stamp;

typedef struct {
    int source, events, mask;
    int folders[DEPTH_MAX], depth;
    Stamp *next, *end;
} Work;

/* A file system that has reflinks shares the blocks. Any other copies them inside the kernel. */
static int copy(int source, int file, const Step *step) {
    loff_t from = step->start, to = step->offset, end = from + step->size;
    while (from < end) {
        ssize_t done = copy_file_range(source, &from, file, &to, (size_t)(end - from), 0);
        if (done < 0 && errno != EINTR && lseek(file, to, SEEK_SET) >= 0) {
            off_t at = from;
            if ((done = sendfile(file, source, &at, (size_t)(end - from))) > 0)
                from += done, to += done;
        }
        if (!done)
            errno = EIO;
        if (done <= 0 && errno != EINTR)
            return -1;
    }
    return 0;
}

static int64_t nanoseconds(struct timespec time) {
    return (int64_t)time.tv_sec * 1000000000 + time.tv_nsec;
}

static int set_and_stamp(int file, const Step *step, Stamp *stamp) {
    struct timespec times[2] = {{step->seconds, step->nanoseconds}};
    struct stat found;
    times[1] = times[0];
    if (futimens(file, times) || fstat(file, &found))
        return -1;
    if ((found.st_mode & 07777) != step->mode && (fchmod(file, step->mode) || fstat(file, &found)))
        return -1;
    *stamp = (Stamp){found.st_mode, S_ISREG(found.st_mode) ? found.st_size : 0,
                     nanoseconds(found.st_mtim), nanoseconds(found.st_ctim), found.st_ino, -1};
    return 0;
}

/* It closes `file`, whatever happens. The watch comes last, so that it hears nothing of this. */
static int finish(Work *work, int file, const Step *step, const char *name) {
    char path[NAME_BYTES_MAX + 32];
    int failed = work->next == work->end ? (errno = EINVAL) : set_and_stamp(file, step, work->next);
    if (close(file) || failed)
        return -1;
    if (work->events >= 0) {
        snprintf(path, sizeof path, "/proc/self/fd/%d/%s", work->folders[work->depth], name);
        work->next->watch = inotify_add_watch(work->events, path, work->mask);
    }
    work->next++;
    return 0;
}

static int take(Work *work, const Step *step, const char *name) {
    int folder = work->folders[work->depth], file;
    if (step->action == ENTER) {
        if (work->depth + 1 == DEPTH_MAX)
            return errno = ENAMETOOLONG, -1;
        if (mkdirat(folder, name, 0700) && errno != EEXIST)
            return -1;
        if ((file = openat(folder, name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC)) < 0)
            return -1;
        work->folders[++work->depth] = file;
        return 0;
    }
    if (step->action == LEAVE || step->action == FINISH_FOLDER) {
        if (!work->depth--)
            return errno = EINVAL, -1;
        return step->action == LEAVE ? close(folder) : finish(work, folder, step, name);
    }
    /* A file that is finished at once is made with its own mode, which mostly saves a call. */
    mode_t mode = step->action == WRITE ? 0600 : step->mode & 0777;
    if ((file = openat(folder, name, O_WRONLY | O_CREAT | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, mode)) < 0)
        return -1;
    if (copy(work->source, file, step))
        return close(file), -1;
    return step->action == WRITE ? close(file) : finish(work, file, step, name);
}

/* Returns 0, or the number of the error. */
static int take_all(Work *work, const char *at, const char *end) {
    char name[NAME_BYTES_MAX + 1];
    Step step;
    int error = 0;
    while (at < end && !error) {
        if ((size_t)(end - at) < sizeof step)
            return EINVAL;
        memcpy(&step, at, sizeof step);
        at += sizeof step;
        if (step.name_bytes > NAME_BYTES_MAX || step.name_bytes > end - at)
            return ENAMETOOLONG;
        memcpy(name, at, step.name_bytes);
        name[step.name_bytes] = 0;
        at += step.name_bytes;
        error = take(work, &step, name) ? errno : 0;
    }
    return error;
}

static PyObject *run(PyObject *module, PyObject *args) {
    const char *steps;
    Py_ssize_t size;
    Py_buffer stamps;
    Work work = {0};
    int error;
    if (!PyArg_ParseTuple(args, "y#iiiiw*", &steps, &size, &work.folders[0], &work.source,
                          &work.events, &work.mask, &stamps))
        return NULL;
    work.next = stamps.buf;
    work.end = work.next + stamps.len / (Py_ssize_t)sizeof(Stamp);
    Py_BEGIN_ALLOW_THREADS
    error = take_all(&work, steps, steps + size);
    while (work.depth > 0)
        close(work.folders[work.depth--]);
    Py_END_ALLOW_THREADS
    PyBuffer_Release(&stamps);
    if ((errno = error))
        return PyErr_SetFromErrno(PyExc_OSError);
    Py_RETURN_NONE;
}

static PyMethodDef methods[] = {{"run", run, METH_VARARGS, NULL}, {NULL}};
static struct PyModuleDef definition = {
    .m_base = PyModuleDef_HEAD_INIT, .m_name = "_cloning", .m_methods = methods};

PyMODINIT_FUNC PyInit__cloning(void) { return PyModuleDef_Init(&definition); }
