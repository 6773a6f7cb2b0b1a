//! Lets a process that keeps reading the clock do so without a trap.
//!
//! Two in three of Python's traps are such readings. Once a process has made many, the instruction
//! that loads the call's number becomes a jump to a stub. Whenever one of its threads is resumed it
//! gets a lease: the time, and how many readings its turn has left. The stub hands out the same
//! readings that traps would, and makes the real call when the lease is used up. At the next stop
//! the tracer counts what was used. All of this follows from the task's own history.

use std::{collections::BTreeMap, ops::Range};

use super::{
    Reply, Traced, Tracer,
    clock::timespec,
    host_is_short_of,
    loader::{JUMP_BYTES, is_prefix, jump},
    schedule::Wait,
    tracee::{Call, PAGE_BYTES, Resume, SYSCALL_INSTRUCTION, Stop, Tracee},
};

/// Installing the stub costs about as much as this many traps.
const READINGS_BEFORE_STUB: u32 = 32;
/// After this many in a row, a process gets no more until it reads the clock again.
const UNUSED_LEASES_MAX: u32 = 32;
/// Code below this is the program's own, with its heap after it. Libraries are above.
const LIBRARIES_START: u64 = 0x7000_0000_0000;
/// Leaves a stack that is at the very top four times its usual room.
const STUB_ADDRESSES: Range<u64> = 1 << 20..(1 << 47) - (32 << 20);
const LOAD_NUMBER: [u8; JUMP_BYTES] = [0xb8, libc::SYS_clock_gettime as u8, 0, 0, 0];
const STUB_BYTES: usize = 192;

// Its data is in the next page: readings left, seconds, nanoseconds, the step, and the addresses of
// the real call and of what follows it. It changes only the registers that a call does.
std::arch::global_asm!(
    ".pushsection .rodata",
    ".globl regrow_clock_stub",
    ".hidden regrow_clock_stub",
    "regrow_clock_stub:",
    // Clocks of CPU time are 2, 3 and the negative ones.
    "2: lea eax, [rdi - 2]",
    "cmp eax, 2",
    "jb 4f",
    "test edi, edi",
    "js 4f",
    "test rsi, rsi",
    "jz 4f",
    "cmp qword ptr [rip + 2b + 4096], 0",
    "je 4f",
    "mov r11, [rip + 2b + 4096 + 8]",
    "mov rcx, [rip + 2b + 4096 + 16]",
    "add rcx, [rip + 2b + 4096 + 24]",
    "cmp rcx, 1000000000",
    "jb 3f",
    "sub rcx, 1000000000",
    "inc r11",
    "3: mov [rsi], r11",
    "mov [rsi + 8], rcx",
    "mov [rip + 2b + 4096 + 8], r11",
    "mov [rip + 2b + 4096 + 16], rcx",
    "dec qword ptr [rip + 2b + 4096]",
    "xor eax, eax",
    "jmp [rip + 2b + 4096 + 40]",
    "4: mov eax, {number}",
    "jmp [rip + 2b + 4096 + 32]",
    ".org regrow_clock_stub + {bytes}, 0xcc",
    ".popsection",
    number = const libc::SYS_clock_gettime,
    bytes = const STUB_BYTES,
);

unsafe extern "C" {
    #[link_name = "regrow_clock_stub"]
    safe static STUB: [u8; STUB_BYTES];
}

/// The processes that have read the clock since their last `exec`.
#[derive(Default)]
pub(super) struct Readers(BTreeMap<Tracee, Reader>);

#[derive(Clone, Copy, Default)]
struct Reader {
    trapped_readings: u32,
    /// Where its stub's data is.
    lease_address: Option<u64>,
    unused_leases: u32,
}

impl Readers {
    /// The child has a copy of the parent's stub, or the very same, so both need a new lease.
    pub(super) fn inherit(&mut self, parent: Tracee, child: Tracee) {
        if let Some(reader) = self.0.get_mut(&parent).filter(|it| it.lease_address.is_some()) {
            reader.unused_leases = 0;
            let reader = *reader;
            self.0.insert(child, reader);
        }
    }

    pub(super) fn forget(&mut self, process: Tracee) {
        self.0.remove(&process);
    }
}

impl Tracer<'_, '_> {
    /// Serves `clock_gettime`.
    pub(super) fn read_clock(&mut self, call: &Call) -> Traced<Reply> {
        let process = self.schedule.current_process();
        let reader = self.readers.0.entry(process).or_default();
        reader.trapped_readings = reader.trapped_readings.saturating_add(1);
        reader.unused_leases = 0;
        if reader.trapped_readings == READINGS_BEFORE_STUB && reader.lease_address.is_none() {
            let address = self.install_stub(call)?;
            self.readers.0.entry(process).or_default().lease_address = address;
        }
        self.tell_time(call)
    }

    /// Lets the current thread run its own code until its next stop.
    pub(super) fn resume_with_lease(&mut self, thread: Tracee, signal: i32) -> Traced<Stop> {
        let process = self.schedule.current_process();
        let Some((address, granted)) = self.grant_lease(thread, process) else {
            return self.resume(thread, Resume::Freely, signal);
        };
        let stop = self.resume(thread, Resume::Freely, signal);
        let left = match stop {
            Ok(Stop::Exec) => granted,
            Ok(_) => thread.read::<u32>(address).map_or(0, |left| left.min(granted)),
            // Its memory is gone, and the clock must not be behind anything that it read.
            Err(_) => 0,
        };
        self.clock.advance(self.clock.step() * (granted - left));
        self.schedule.count_calls(granted - left);
        if let Some(reader) = self.readers.0.get_mut(&process) {
            reader.unused_leases = if left == granted { reader.unused_leases + 1 } else { 0 };
        }
        stop
    }

    fn grant_lease(&mut self, thread: Tracee, process: Tracee) -> Option<(u64, u32)> {
        let reader = self.readers.0.get(&process)?;
        let address = reader.lease_address?;
        let readings = match reader.unused_leases {
            // The call that ends a turn has to be a real one.
            ..UNUSED_LEASES_MAX => self.schedule.calls_left().saturating_sub(1),
            UNUSED_LEASES_MAX => 0,
            _ => return None,
        };
        let [seconds, nanoseconds] = timespec(self.clock.now());
        thread.write(address, &[readings.into(), seconds, nanoseconds]).ok()?;
        Some((address, readings))
    }

    /// Gives the address of its data, or `None` if this call is not one that can have a stub.
    fn install_stub(&mut self, call: &Call) -> Traced<Option<u64>> {
        let (thread, after) = (call.thread, call.next_instruction());
        let real_call = after.wrapping_sub(SYSCALL_INSTRUCTION.len() as u64);
        let site = real_call.wrapping_sub(JUMP_BYTES as u64);
        let Ok(mut code) = thread.read::<[u8; 8]>(after.wrapping_sub(8)) else { return Ok(None) };
        // A child of `vfork` would change its parent's code, which would then get no leases.
        let lender = Some(Wait::Borrower(self.schedule.current_process()));
        let is_borrower = self.schedule.threads.values().any(|other| other.wait == lender);
        if is_prefix(code[0]) || code[1..][..JUMP_BYTES] != LOAD_NUMBER || is_borrower {
            return Ok(None);
        }
        let private_code = thread.mappings(|line| line.split(' ').nth(1) == Some("r-xp"))?;
        let around = private_code.into_iter().find(|&(start, end)| start < site && after <= end);
        let Some((start, _)) = around.filter(|&(start, _)| site - start < 1 << 30) else {
            return Ok(None);
        };
        let Some(stub) = self.map_stub(call, places_for_stub(start))? else { return Ok(None) };
        let step = self.clock.step().as_nanos() as u64;
        thread.write(stub + PAGE_BYTES, &[0, 0, 0, step, real_call, after])?;
        thread.write_code(stub, &STUB)?;
        code[1..][..JUMP_BYTES].copy_from_slice(&jump(0, stub.wrapping_sub(site) as usize));
        thread.write_code(after - 8, &code)?;
        Ok(Some(stub + PAGE_BYTES))
    }

    /// Maps a page for code and one for data, and leaves the thread at the start of `call`.
    fn map_stub(&mut self, call: &Call, places: [u64; 3]) -> Traced<Option<u64>> {
        let mut run = |number, arguments| -> Traced<i64> {
            let result = self.run_instead(call, number, arguments)?;
            self.back_to(call).map(|()| result)
        };
        let refused = || host_is_short_of("room, or leave, for a page of code");
        let flags = (libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED_NOREPLACE) as u64;
        let [writable, runnable] =
            [libc::PROT_WRITE, libc::PROT_EXEC].map(|it| (it | libc::PROT_READ) as u64);
        for place in places.into_iter().filter(|place| STUB_ADDRESSES.contains(place)) {
            match run(libc::SYS_mmap, [place, 2 * PAGE_BYTES, writable, flags, u64::MAX, 0])? {
                taken if taken == (-libc::EEXIST).into() => continue,
                mapped if mapped as u64 != place => return Err(refused()),
                _ => {}
            }
            return match run(libc::SYS_mprotect, [place, PAGE_BYTES, runnable, 0, 0, 0])? {
                0 => Ok(Some(place)),
                _ => Err(refused()),
            };
        }
        Ok(None)
    }
}

/// Within a jump of the code that starts at `start`, and in the way of nothing that grows: below a
/// program, or above a library, where there is a gap between the mappings and the stack.
fn places_for_stub(start: u64) -> [u64; 3] {
    match start {
        ..LIBRARIES_START => [1, 2, 32].map(|mib| start.saturating_sub(mib << 20)),
        _ => [32, 64, 96].map(|mib| start + (mib << 20)),
    }
}
