//! Futexes, served wholly here so that no thread sleeps in the kernel.

use rustix::io::Errno;

use super::{
    Reply, Traced, Tracer,
    clock::read_timespec,
    schedule::{Thread, Wait},
    tracee::Call,
};

/// A thread's wait on a futex.
#[derive(Clone, Copy)]
pub(super) struct Sleeper {
    address: u64,
    expected: u32,
    bitset: u32,
    is_shared: bool,
    is_woken: bool,
}

impl Thread {
    /// Wakes it if it sleeps on a futex that is `chosen`, and says whether it did.
    fn wake_if(&mut self, chosen: impl FnOnce(&Sleeper) -> bool) -> bool {
        match &mut self.sleeper {
            Some(sleeper) if !sleeper.is_woken && chosen(sleeper) => {
                (sleeper.is_woken, self.wait) = (true, None);
                true
            }
            _ => false,
        }
    }
}

impl Tracer<'_, '_> {
    pub(super) fn futex(&mut self, call: &Call) -> Traced<Reply> {
        let [address, operation, value, _, _, last] = call.arguments;
        let (operation, value, last) = (operation as i32, value as u32, last as u32);
        let is_shared = operation & libc::FUTEX_PRIVATE_FLAG == 0;
        let futex = Sleeper { address, expected: value, bitset: !0, is_shared, is_woken: false };
        match operation & libc::FUTEX_CMD_MASK {
            libc::FUTEX_WAIT => self.sleep_on(call, futex, false),
            libc::FUTEX_WAIT_BITSET => self.sleep_on(call, Sleeper { bitset: last, ..futex }, true),
            libc::FUTEX_WAKE => Ok(self.wake_sleepers(futex, value)),
            libc::FUTEX_WAKE_BITSET => {
                Ok(self.wake_sleepers(Sleeper { bitset: last, ..futex }, value))
            }
            libc::FUTEX_CMP_REQUEUE if call.thread.read::<u32>(address)? != last => {
                Err(Errno::AGAIN.into())
            }
            // Every user of a futex has to allow for being woken without cause.
            libc::FUTEX_REQUEUE | libc::FUTEX_CMP_REQUEUE => {
                Ok(self.wake_sleepers(futex, u32::MAX))
            }
            _ => Err(Errno::NOSYS.into()),
        }
    }

    fn sleep_on(&mut self, call: &Call, futex: Sleeper, is_absolute: bool) -> Traced<Reply> {
        match self.thread().sleeper {
            Some(Sleeper { is_woken: true, .. }) => return Ok(Reply::Return(0)),
            Some(_) => {}
            None if call.thread.read::<u32>(futex.address)? != futex.expected => {
                return Err(Errno::AGAIN.into());
            }
            None => self.thread().sleeper = Some(futex),
        }
        let now = self.clock.now();
        let timeout = read_timespec(call.thread, call.arguments[3])?;
        let timeout = timeout.map(|time| if is_absolute { time.saturating_sub(now) } else { time });
        Ok(self.wait_up_to(Wait::Futex, timeout, -libc::ETIMEDOUT))
    }

    fn wake_sleepers(&mut self, futex: Sleeper, most: u32) -> Reply {
        let process = self.schedule.current_process();
        let mut woken = 0;
        for thread in self.schedule.threads.values_mut() {
            if thread.process != process {
                // Shared memory can be at another address there, but not at another place in its
                // page. Waking too many is harmless.
                let may_be_same = |other: &Sleeper| (other.address ^ futex.address) & 0xfff == 0;
                thread.wake_if(|other| futex.is_shared && other.is_shared && may_be_same(other));
            } else if woken < most.max(1) {
                let is_same = |other: &Sleeper| {
                    other.address == futex.address && other.bitset & futex.bitset != 0
                };
                woken += u32::from(thread.wake_if(is_same));
            }
        }
        Reply::Return(woken.into())
    }

    /// When a thread exits, the kernel clears a word for whoever joins it, and wakes that futex.
    pub(super) fn wake_joiners(&mut self) {
        for (id, thread) in &mut self.schedule.threads {
            thread.wake_if(|futex| futex.is_shared && id.read(futex.address) != Ok(futex.expected));
        }
    }
}
