//! Compares ways to land a file from a socket in a tmpfs, verified. See journal/memory-tier.md.
//!
//! ```text
//! unshare -rm sh -c 'mount -t tmpfs -o huge=within_size x /mnt && target/release/examples/landing /mnt'
//! ```

use std::{
    fs::{self, File},
    hint::black_box,
    io::{self, Read, Write},
    net::{TcpListener, TcpStream},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use memmap2::{Mmap, MmapMut};
use regrow_core::{CHUNK_SIZE, ChunkDigests, Digest};
use rustix::{
    pipe::{SpliceFlags, splice},
    time::{ClockId, clock_gettime},
};

const FILE_SIZE: usize = 10 << 20;
const ROUNDS: usize = 200;

type Way = fn(&mut TcpStream, &mut File, &mut [u8]) -> io::Result<()>;

const WAYS: [(&str, Way); 5] = [
    ("256 KiB buffer, append", |from, to, buffer| buffered(from, to, &mut buffer[..CHUNK_SIZE])),
    ("256 KiB buffer, sized first", |from, to, buffer| {
        to.set_len(FILE_SIZE as u64)?;
        buffered(from, to, &mut buffer[..CHUNK_SIZE])
    }),
    ("2 MiB buffer, append", buffered),
    ("receive into a mapping", mapped),
    ("splice, then hash a mapping", spliced),
];

fn buffered(from: &mut TcpStream, to: &mut File, buffer: &mut [u8]) -> io::Result<()> {
    for _ in 0..FILE_SIZE / buffer.len() {
        receive_and_hash(from, buffer)?;
        to.write_all(buffer)?;
    }
    Ok(())
}

fn mapped(from: &mut TcpStream, to: &mut File, _: &mut [u8]) -> io::Result<()> {
    to.set_len(FILE_SIZE as u64)?;
    // SAFETY: no other process knows this file.
    receive_and_hash(from, &mut unsafe { MmapMut::map_mut(&*to) }?)
}

fn spliced(from: &mut TcpStream, to: &mut File, _: &mut [u8]) -> io::Result<()> {
    let (outlet, inlet) = rustix::pipe::pipe()?;
    rustix::pipe::fcntl_setpipe_size(&inlet, 1 << 20)?;
    let mut left = FILE_SIZE;
    while left > 0 {
        let mut piped = splice(&*from, None, &inlet, None, left, SpliceFlags::empty())?;
        left -= piped;
        while piped > 0 {
            piped -= splice(&outlet, None, &*to, None, piped, SpliceFlags::empty())?;
        }
    }
    hash_mapping(to)
}

fn receive_and_hash(from: &mut TcpStream, place: &mut [u8]) -> io::Result<()> {
    for chunk in place.chunks_mut(CHUNK_SIZE) {
        from.read_exact(chunk)?;
        black_box(Digest::of_chunk(chunk));
    }
    Ok(())
}

fn hash_mapping(file: &File) -> io::Result<()> {
    // SAFETY: no other process knows this file.
    black_box(ChunkDigests::of(&unsafe { Mmap::map(file) }?));
    Ok(())
}

fn hash_reads(file: &File, chunk: &mut [u8]) -> io::Result<()> {
    for offset in (0..FILE_SIZE).step_by(CHUNK_SIZE) {
        file.read_exact_at(chunk, offset as u64)?;
        black_box(Digest::of_chunk(chunk));
    }
    Ok(())
}

fn cpu_time(work: impl FnOnce() -> io::Result<()>) -> io::Result<Duration> {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let start = now();
    work()?;
    Ok(now() - start)
}

/// A socket that gives the file at `path` each time that a byte is sent on it.
fn holder_of(path: &Path) -> io::Result<TcpStream> {
    fs::write(path, vec![7; FILE_SIZE])?;
    let (file, listener) = (File::open(path)?, TcpListener::bind("127.0.0.1:0")?);
    let caller = TcpStream::connect(listener.local_addr()?)?;
    let (mut socket, _) = listener.accept()?;
    socket.set_nodelay(true)?;
    std::thread::spawn(move || -> io::Result<()> {
        loop {
            socket.read_exact(&mut [0])?;
            let mut offset = 0;
            while let left @ 1.. = FILE_SIZE - offset as usize {
                rustix::fs::sendfile(&socket, &file, Some(&mut offset), left)?;
            }
        }
    });
    Ok(caller)
}

fn main() -> io::Result<()> {
    let folder = PathBuf::from(std::env::args().nth(1).expect("give a folder in a tmpfs"));
    let mut holder = holder_of(&folder.join("original"))?;
    let (path, mut buffer) = (folder.join("copy"), vec![1; 2 << 20]);
    let mut times: [[Vec<Duration>; 4]; WAYS.len()] = Default::default();
    for _ in 0..ROUNDS {
        for ((_, land), times) in WAYS.iter().zip(&mut times) {
            let mut file = File::create_new(&path)?;
            holder.write_all(&[0])?;
            times[0].push(cpu_time(|| land(&mut holder, &mut file, &mut buffer))?);
            times[1].push(cpu_time(|| hash_mapping(&file))?);
            times[2].push(cpu_time(|| hash_reads(&file, &mut buffer[..CHUNK_SIZE]))?);
            drop(file);
            times[3].push(cpu_time(|| fs::remove_file(&path))?);
        }
    }
    println!("median CPU microseconds for 10 MiB: land, hash by mapping, hash by reads, free");
    for ((name, _), times) in WAYS.iter().zip(times) {
        let medians = times.map(|mut times| times.select_nth_unstable(ROUNDS / 2).1.as_micros());
        println!("{name:30} {medians:6?}");
    }
    fs::remove_file(folder.join("original"))
}
