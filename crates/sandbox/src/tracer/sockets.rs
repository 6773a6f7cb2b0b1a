//! Local sockets between a task's own processes, as Python's `multiprocessing` uses them.

use rustix::{
    event::PollFlags,
    fs::{OFlags, fcntl_getfl, fcntl_setfl},
    io::Errno,
};

use super::{Reply, Traced, Tracer, schedule::Wait, streams::readiness, tracee::Call};

pub(super) fn bind(call: &Call) -> Traced<Reply> {
    // Given no name, the kernel would draw one at random.
    let has_name = call.arguments[2] as u32 as usize > size_of::<libc::sa_family_t>();
    if has_name { Ok(Reply::Proceed) } else { Err(Errno::INVAL.into()) }
}

impl Tracer<'_, '_> {
    pub(super) fn connect(&mut self, call: &Call) -> Traced<Reply> {
        let socket = self.borrow(call.arguments[0])?;
        let flags = fcntl_getfl(&socket)?;
        fcntl_setfl(&socket, flags | OFlags::NONBLOCK)?;
        let result = self.run_instead(call, call.number, call.arguments);
        fcntl_setfl(&socket, flags)?;
        let result = result?;
        if result == (-libc::EAGAIN).into() && !flags.contains(OFlags::NONBLOCK) {
            self.back_to(call)?;
            return Ok(Reply::Wait(Wait::Streams));
        }
        self.schedule.wake(Wait::Streams);
        Ok(Reply::Return(result))
    }

    pub(super) fn accept(&mut self, call: &Call) -> Traced<Reply> {
        let socket = self.borrow(call.arguments[0])?;
        if !readiness(&socket, PollFlags::IN)?.is_empty() {
            return Ok(self.change_streams());
        }
        if !fcntl_getfl(&socket)?.contains(OFlags::NONBLOCK) {
            return Ok(Reply::Wait(Wait::Streams));
        }
        self.yield_turn();
        Ok(Reply::Proceed)
    }
}
