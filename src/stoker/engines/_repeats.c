/* Finds the events of a stream that repeat a known form. `repeats.py` says what a form is.
 *
 * Nothing here decides what an event means. Whatever does not match is left to the Python reader.
 */

#define PY_SSIZE_T_CLEAN
#define Py_LIMITED_API 0x030B0000
#include <Python.h>
#include <ctype.h>
#include <string.h>

#define HOLES_MAX 4
#define DIGITS_MAX 9
#define CHUNK_DIGITS_MAX 6

typedef struct {
    const char *at, *end;
} Span;

/* What the events so far add up to. */
typedef struct {
    long long listed, last_token, count, total;
} Counts;

static int skip(Span *rest, Span literal) {
    size_t size = (size_t)(literal.end - literal.at);
    if ((size_t)(rest->end - rest->at) < size || memcmp(rest->at, literal.at, size))
        return 0;
    rest->at += size;
    return 1;
}

/* A whole number as JSON writes it. */
static int read_number(Span *rest, long long *number) {
    const char *first = rest->at;
    for (*number = 0; rest->at < rest->end && *rest->at >= '0' && *rest->at <= '9'; rest->at++) {
        if (rest->at - first == DIGITS_MAX || (rest->at > first && *first == '0'))
            return 0;
        *number = *number * 10 + (*rest->at - '0');
    }
    return rest->at > first;
}

/* The inside of a string that is not empty. Its escapes are checked when it is decoded. */
static int read_text(Span *rest, Span *text) {
    for (text->at = rest->at; rest->at < rest->end && *rest->at != '"'; rest->at++)
        if (*rest->at == '\\' && ++rest->at == rest->end)
            return 0;
    text->end = rest->at;
    return text->end > text->at;
}

/* Changes its first three arguments even if the event does not match. */
static int read_event(Span *rest, Span *text, Counts *counts, const Span *literals, Span holes) {
    long long tokens = 0, count = -1;
    for (; holes.at < holes.end; holes.at++) {
        if (!skip(rest, *literals++))
            return 0;
        switch (*holes.at) {
        case 's':
            if (!read_text(rest, text))
                return 0;
            break;
        case 'l':
            do {
                if (!read_number(rest, &counts->last_token))
                    return 0;
                tokens++;
            } while (rest->at < rest->end && *rest->at == ',' && rest->at++);
            break;
        default:
            if (!read_number(rest, *holes.at == 'c' ? &count : &counts->total))
                return 0;
        }
    }
    counts->listed += tokens;
    if (count >= 0 && count != (counts->count += tokens ? tokens : 1))
        return 0;
    return text->at && skip(rest, *literals);
}

/* Takes one of HTTP's chunks that is not the last, and has no extension. */
static int read_chunk(Span *rest, Span *body) {
    static const char line_end[] = "\r\n";
    size_t size = 0;
    for (int digits = 0; rest->at < rest->end && isxdigit((unsigned char)*rest->at); rest->at++) {
        if (++digits > CHUNK_DIGITS_MAX)
            return 0;
        size = size * 16 + (size_t)(*rest->at <= '9' ? *rest->at - '0' : (*rest->at | 32) - 'a' + 10);
    }
    if (!size || !skip(rest, (Span){line_end, line_end + 2}) || (size_t)(rest->end - rest->at) < size)
        return 0;
    *body = (Span){rest->at, rest->at + size};
    rest->at = body->end;
    return skip(rest, (Span){line_end, line_end + 2});
}

static int span_of(PyObject *bytes, Span *span) {
    char *start;
    Py_ssize_t size;
    if (!bytes || PyBytes_AsStringAndSize(bytes, &start, &size) < 0)
        return 0;
    *span = (Span){start, start + size};
    return 1;
}

static PyObject *find(PyObject *const *args, Py_ssize_t given, int is_chunked) {
    Span events, holes, literals[HOLES_MAX + 1];
    Counts counts = {0};
    if (given != 4)
        return PyErr_Format(PyExc_TypeError, "a scan takes four arguments");
    if (!span_of(args[0], &events) || !span_of(args[2], &holes))
        return NULL;
    if (holes.end - holes.at > HOLES_MAX)
        return PyErr_Format(PyExc_ValueError, "a form has at most %d holes", HOLES_MAX);
    for (Py_ssize_t n = 0; n <= holes.end - holes.at; n++)
        if (!span_of(PyTuple_GetItem(args[1], n), &literals[n]))
            return NULL;
    if ((counts.count = PyLong_AsLongLong(args[3])) < 0 || counts.count > INT_MAX)
        return PyErr_Occurred() ? NULL : PyErr_Format(PyExc_ValueError, "no such count");

    /* Each text takes a byte of the events or more, and gains three. */
    char *array = PyMem_Malloc(4 * (size_t)(events.end - events.at) + 1), *out = array;
    if (!array)
        return PyErr_NoMemory();
    const char *done = events.at;
    for (Span chunks = events, rest = is_chunked ? (Span){0} : events;;) {
        Span text = {0};
        Counts next = counts;
        if (is_chunked && rest.at == rest.end && !read_chunk(&chunks, &rest))
            break;
        if (!read_event(&rest, &text, &next, literals, holes))
            break;
        *out = out == array ? '[' : ',';
        out++;
        *out++ = '"';
        memcpy(out, text.at, (size_t)(text.end - text.at));
        out += text.end - text.at;
        *out++ = '"';
        counts = next;
        done = !is_chunked ? rest.at : rest.at == rest.end ? chunks.at : done;
    }
    *out++ = ']';
    PyObject *found = Py_BuildValue(
        "ny#LLLL", (Py_ssize_t)(done - events.at), array, (Py_ssize_t)(out - array),
        counts.listed, counts.last_token, counts.count, counts.total);
    PyMem_Free(array);
    return found;
}

static PyObject *scan(PyObject *module, PyObject *const *args, Py_ssize_t given) {
    (void)module;
    return find(args, given, 0);
}

static PyObject *scan_chunks(PyObject *module, PyObject *const *args, Py_ssize_t given) {
    (void)module;
    return find(args, given, 1);
}

static PyMethodDef methods[] = {
    {"scan_chunks", (PyCFunction)(void (*)(void))scan_chunks, METH_FASTCALL, NULL},
    {"scan", (PyCFunction)(void (*)(void))scan, METH_FASTCALL, NULL},
    {NULL, NULL, 0, NULL},
};

static struct PyModuleDef definition = {
    .m_base = PyModuleDef_HEAD_INIT, .m_name = "_repeats", .m_methods = methods};

PyMODINIT_FUNC PyInit__repeats(void) { return PyModuleDef_Init(&definition); }
